// P/Invoke declarations of all of tickwire/tickwire.h, which documents them. Types and members have
// the header's names in PascalCase. This file needs no other; Client.cs is a safe layer above it.
using System;
using System.Runtime.InteropServices;

namespace Tickwire
{
    public enum Status
    {
        Ok = 0,
        InvalidArgument = 1,
        NotFound = 2,
        Unauthenticated = 4,
        ResourceExhausted = 5,
        FailedPrecondition = 6,
        Stopped = 7,
        DataLoss = 8,
        Internal = 9,
    }

    public enum BroadcastState { Buffering, Playing, Ended }

    public enum FieldKind { Int, Float, Reference, Bytes }

    public enum Visibility { All, Owner, Group, Server }

    public enum ConnectionState { Connecting, Connected, Reconnecting, Disconnected }

    public enum EventTiming { Immediate, AfterView, AfterRender }

    public enum ViewChangeKind { Spawned, Entered, Despawned, Left, Teleported }

    public enum World { View, Predicted, Smoothed, FrameFrom, FrameTo, Blended }

    public struct Error
    {
        [MarshalAs(UnmanagedType.ByValTStr, SizeConst = 512)] public string Message;
    }

    public struct ObjectId { public ushort Index, Generation; }

    public struct Field { public uint TypeIndex, FieldIndex; }

    public struct DemoInfo
    {
        public ulong FirstTick, LastTick, DamagedByteCount;
        public double RenderTick;
        public int TickRate, IsSpectator;
        public uint Player;
        public ObjectId Avatar;
    }

    public struct SchemaInfo
    {
        public ulong Hash;
        public uint TypeCount, InputFieldCount, EventTypeCount;
    }

    // The library owns every string that is an IntPtr. Read it with Marshal.PtrToStringAnsi.
    public struct TypeInfo
    {
        public IntPtr Name;
        public uint FieldCount;
        public int AllowsPredictedSpawn;
    }

    public struct FieldInfo
    {
        public IntPtr Name;
        public FieldKind Kind;
        public Visibility Visibility;
        public int IsPredicted, WrapBits;
        public float Precision;
        public uint MaxSize;
    }

    public struct InputFieldInfo
    {
        public IntPtr Name;
        public int Min, Max;
    }

    public struct ViewChange
    {
        public ObjectId Id;
        public uint TypeIndex;
        public ViewChangeKind Kind;
    }

    public struct InputContext
    {
        public ulong Sequence;
        public IntPtr Values;
        public ObjectId Avatar;
        public uint Player;
        public int TickRate, IsResimulation;
    }

    // Set each with Marshal.GetFunctionPointerForDelegate, and keep the delegate alive.
    public struct Callbacks
    {
        public IntPtr UserData, PredictInput, HandleView, HandleStateChange, HandlePrimaryChange,
            HandleInputAcknowledgement, HandleSpawnOutcome;
    }

    public struct ClientOptions
    {
        public uint ApiVersion;
        public int UsesCallerSocket;
        public IntPtr Build;
        public Callbacks Callbacks;
        public EventTiming EventTiming;
        public uint MaxPredictedInputCount;
        public double ConnectTimeoutMs, CorrectionHalfLifeMs, InterpolationCoverage,
            MaxInterpolationDelayMs, AddedRttMs, AddedLossPercent;
    }

    public unsafe struct Address
    {
        public fixed byte Ip[16];
        public ushort Port;
    }

    public struct Datagram
    {
        public Address Destination;
        public IntPtr Bytes;
        public UIntPtr Size;
    }

    public struct ClientState
    {
        public ConnectionState ConnectionState;
        public int HasView, IsInputDue, IsSpectator;
        public uint Player;
        public int TickRate;
        public ObjectId Avatar;
        public ulong AcknowledgedSequence;
        public long IdleTimeNs;
        public IntPtr DisconnectReason, DisconnectDescription;
    }

    public unsafe struct Event
    {
        public ulong Sequence, Tick;
        public uint Type, PayloadSize;
        public fixed byte Payload[Native.MaxEventBytes];
    }

    public struct Stats
    {
        public double RoundTripTimeMs, DownlinkLoss, ViewAgeMs, InterpolationDelayMs;
        public ulong Term, UnacknowledgedInputCount, SentDatagramCount, SentByteCount,
            ReceivedDatagramCount, ReceivedByteCount, RejectedDatagramCount, ViewCount,
            UndecodableSnapshotCount, CorrectionCount, SubmittedInputCount, PredictedInputCount,
            PrimaryChangeCount, FrameCount, StarvedFrameCount;
        public int IsLinkTooSlow;
        public Address PrimaryAddress;
    }

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void PredictInputCallback(IntPtr userData, IntPtr client, ref InputContext context);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public unsafe delegate void ViewCallback(
        IntPtr userData, IntPtr client, ulong tick, ViewChange* changes, UIntPtr changeCount);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void StateChangeCallback(IntPtr userData, IntPtr client, ConnectionState state);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void PrimaryChangeCallback(IntPtr userData, IntPtr client, ulong term);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void InputAcknowledgementCallback(IntPtr userData, IntPtr client, ulong sequence);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void SpawnOutcomeCallback(IntPtr userData, IntPtr client, int spawnKey, ObjectId id);

    public static class Native
    {
        public const uint ApiVersion = 1;
        public const int MaxDatagramBytes = 1452;
        public const int MaxInputFieldCount = 16;
        public const int MaxEventBytes = 512;
        const string Library = "tickwire";

        [DllImport(Library)] public static extern Status tw_schema_parse(
            byte[] bytes, UIntPtr size, out IntPtr schema, out Error error);
        [DllImport(Library)] public static extern void tw_schema_destroy(IntPtr schema);
        [DllImport(Library)] public static extern Status tw_schema_get_info(
            IntPtr schema, out SchemaInfo info);
        [DllImport(Library)] public static extern Status tw_schema_get_type(
            IntPtr schema, uint typeIndex, out TypeInfo info);
        [DllImport(Library)] public static extern Status tw_schema_get_field(
            IntPtr schema, Field field, out FieldInfo info);
        [DllImport(Library)] public static extern Status tw_schema_get_input_field(
            IntPtr schema, uint inputIndex, out InputFieldInfo info);
        [DllImport(Library)] public static extern Status tw_schema_get_event_name(
            IntPtr schema, uint eventType, out IntPtr name);
        [DllImport(Library)] public static extern Status tw_schema_find_type(
            IntPtr schema, string name, out uint typeIndex);
        [DllImport(Library)] public static extern Status tw_schema_find_field(
            IntPtr schema, string typeName, string fieldName, out Field field);
        [DllImport(Library)] public static extern Status tw_schema_find_input_field(
            IntPtr schema, string name, out int inputIndex);
        [DllImport(Library)] public static extern Status tw_schema_find_event(
            IntPtr schema, string name, out uint eventType);

        [DllImport(Library)] public static extern Status tw_client_options_init(
            out ClientOptions options, uint apiVersion);
        [DllImport(Library)] public static extern Status tw_client_connect(
            IntPtr schema, ref ClientOptions options, string token, out IntPtr client, out Error error);
        [DllImport(Library)] public static extern Status tw_client_disconnect(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_destroy(IntPtr client);
        [DllImport(Library)] public static extern IntPtr tw_client_get_error_message(IntPtr client);

        [DllImport(Library)] public static extern Status tw_client_receive(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_send(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_wait(IntPtr client, double timeoutMs);
        [DllImport(Library)] public static extern Status tw_client_set_second_interface(
            IntPtr client, string name);

        [DllImport(Library)] public static extern Status tw_client_set_time(IntPtr client, long timeNs);
        [DllImport(Library)] public static extern Status tw_client_handle_datagram(
            IntPtr client, ref Address source, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_client_poll_datagram(
            IntPtr client, out Datagram datagram);
        [DllImport(Library)] public static extern Status tw_client_set_second_path_enabled(
            IntPtr client, int isEnabled);
        [DllImport(Library)] public static extern Status tw_client_poll_path_datagram(
            IntPtr client, out Datagram datagram, out uint pathIndex);

        [DllImport(Library)] public static extern Status tw_client_get_state(
            IntPtr client, out ClientState state);
        [DllImport(Library)] public static extern Status tw_client_get_stats(
            IntPtr client, out Stats stats);
        [DllImport(Library)] public static extern Status tw_client_submit_input(
            IntPtr client, int[] values, UIntPtr valueCount, out ulong sequence);
        [DllImport(Library)] public static extern Status tw_client_submit_command(
            IntPtr client, byte[] bytes, UIntPtr size, out ulong sequence);
        [DllImport(Library)] public static extern Status tw_client_poll_event(
            IntPtr client, out Event gameEvent);
        [DllImport(Library)] public static extern Status tw_client_interpolate(
            IntPtr client, out float fraction);

        [DllImport(Library)] public static extern Status tw_world_get_tick(
            IntPtr client, World world, out ulong tick);
        [DllImport(Library)] public static extern Status tw_world_get_followed_player(
            IntPtr client, World world, out uint player);
        [DllImport(Library)] public static extern Status tw_world_list_objects(
            IntPtr client, World world, uint typeIndex, [Out] ObjectId[] ids, UIntPtr capacity,
            out UIntPtr count);
        [DllImport(Library)] public static extern Status tw_world_read_numbers(
            IntPtr client, World world, Field field, ObjectId[] ids, UIntPtr count,
            [Out] double[] values);
        [DllImport(Library)] public static extern Status tw_world_read_references(
            IntPtr client, World world, Field field, ObjectId[] ids, UIntPtr count,
            [Out] ObjectId[] targets);
        [DllImport(Library)] public static extern Status tw_world_read_bytes(
            IntPtr client, World world, Field field, ObjectId id, [Out] byte[] bytes,
            UIntPtr capacity, out UIntPtr size);

        [DllImport(Library)] public static extern Status tw_predict_write_number(
            IntPtr client, Field field, ObjectId id, double value);
        [DllImport(Library)] public static extern Status tw_predict_write_reference(
            IntPtr client, Field field, ObjectId id, ObjectId target);
        [DllImport(Library)] public static extern Status tw_predict_write_bytes(
            IntPtr client, Field field, ObjectId id, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_predict_spawn(
            IntPtr client, uint typeIndex, out ObjectId id);
        [DllImport(Library)] public static extern Status tw_predict_despawn(IntPtr client, ObjectId id);
        [DllImport(Library)] public static extern Status tw_predict_mark_teleported(
            IntPtr client, ObjectId id);

        [DllImport(Library)] public static extern Status tw_client_start_recording(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_take_recorded_bytes(
            IntPtr client, out IntPtr bytes, out UIntPtr size);
        [DllImport(Library)] public static extern Status tw_client_stop_recording(
            IntPtr client, out IntPtr bytes, out UIntPtr size);
        [DllImport(Library)] public static extern Status tw_client_keep_recent_views(
            IntPtr client, double durationMs);
        [DllImport(Library)] public static extern Status tw_client_copy_recent_demo(
            IntPtr client, out IntPtr bytes, out UIntPtr size);
        [DllImport(Library)] public static extern Status tw_demo_open(
            byte[] bytes, UIntPtr size, ref Callbacks callbacks, out IntPtr client, out Error error);
        [DllImport(Library)] public static extern Status tw_demo_get_info(IntPtr client, out DemoInfo info);
        [DllImport(Library)] public static extern Status tw_demo_copy_schema(IntPtr client, out IntPtr schema);
        [DllImport(Library)] public static extern Status tw_demo_advance(
            IntPtr client, double renderTick, out float fraction);
        [DllImport(Library)] public static extern Status tw_demo_seek(
            IntPtr client, double renderTick, out float fraction);

        [DllImport(Library)] public static extern Status tw_broadcast_open(
            ref Callbacks callbacks, out IntPtr client, out Error error);
        [DllImport(Library)] public static extern Status tw_broadcast_poll_request(IntPtr client, out IntPtr name);
        [DllImport(Library)] public static extern Status tw_broadcast_handle_response(
            IntPtr client, int statusCode, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_broadcast_advance(
            IntPtr client, double elapsedMs, out BroadcastState state, out float fraction);
    }
}
