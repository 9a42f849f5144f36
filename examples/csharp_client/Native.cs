// P/Invoke declarations of the parts of tickwire/tickwire.h that this example uses.
using System;
using System.Runtime.InteropServices;

namespace Tickwire
{
    public enum Status
    {
        Ok = 0,
        InvalidArgument = 1,
        NotFound = 2,
        ResourceExhausted = 5,
        FailedPrecondition = 6,
        Internal = 9,
    }

    public enum ConnectionState { Connecting, Connected, Reconnecting, Disconnected }

    public enum World { View, Predicted, Smoothed, FrameFrom, FrameTo, Blended }

    public struct ObjectId { public ushort Index, Generation; }

    public struct Field { public uint TypeIndex, FieldIndex; }

    public struct Error
    {
        [MarshalAs(UnmanagedType.ByValTStr, SizeConst = 512)] public string Message;
    }

    public struct InputContext
    {
        public ulong Sequence;
        public IntPtr Values;
        public ObjectId Avatar;
        public uint Player;
        public int TickRate, IsResimulation;
    }

    public struct ClientOptions
    {
        public uint ApiVersion;
        public int UsesCallerSocket;
        public IntPtr Build;
        public IntPtr UserData, PredictInput, HandleView, HandleStateChange, HandlePrimaryChange,
            HandleInputAcknowledgement, HandleSpawnOutcome;
        public int EventTiming;
        public uint MaxPredictedInputCount;
        public double ConnectTimeoutMs, CorrectionHalfLifeMs, InterpolationCoverage,
            MaxInterpolationDelayMs, AddedRttMs, AddedLossPercent;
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
        public fixed byte Payload[512];
    }

    public unsafe struct Stats
    {
        public double RoundTripTimeMs, DownlinkLoss, ViewAgeMs, InterpolationDelayMs;
        public ulong Term, UnacknowledgedInputCount, SentDatagramCount, SentByteCount,
            ReceivedDatagramCount, ReceivedByteCount, RejectedDatagramCount, ViewCount,
            UndecodableSnapshotCount, CorrectionCount, SubmittedInputCount, PredictedInputCount,
            PrimaryChangeCount, FrameCount, StarvedFrameCount;
        public int IsLinkTooSlow;
        public fixed byte PrimaryIp[16];
        public ushort PrimaryPort;
    }

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void PredictInputCallback(IntPtr userData, IntPtr client, ref InputContext context);

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void PrimaryChangeCallback(IntPtr userData, IntPtr client, ulong term);

    public static class Native
    {
        public const uint ApiVersion = 1;
        const string Library = "tickwire";

        [DllImport(Library)] public static extern Status tw_schema_parse(
            byte[] bytes, UIntPtr size, out IntPtr schema, out Error error);
        [DllImport(Library)] public static extern void tw_schema_destroy(IntPtr schema);
        [DllImport(Library)] public static extern Status tw_schema_find_field(
            IntPtr schema, string typeName, string fieldName, out Field field);
        [DllImport(Library)] public static extern Status tw_schema_find_input_field(
            IntPtr schema, string name, out int inputIndex);

        [DllImport(Library)] public static extern Status tw_client_options_init(
            out ClientOptions options, uint apiVersion);
        [DllImport(Library)] public static extern Status tw_client_connect(
            IntPtr schema, ref ClientOptions options, string token, out IntPtr client, out Error error);
        [DllImport(Library)] public static extern Status tw_client_destroy(IntPtr client);
        [DllImport(Library)] public static extern IntPtr tw_client_get_error_message(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_receive(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_send(IntPtr client);
        [DllImport(Library)] public static extern Status tw_client_wait(IntPtr client, double timeoutMs);
        [DllImport(Library)] public static extern Status tw_client_get_state(
            IntPtr client, out ClientState state);
        [DllImport(Library)] public static extern Status tw_client_get_stats(
            IntPtr client, out Stats stats);
        [DllImport(Library)] public static extern Status tw_client_submit_input(
            IntPtr client, int[] values, UIntPtr valueCount, out ulong sequence);
        [DllImport(Library)] public static extern Status tw_client_poll_event(
            IntPtr client, out Event gameEvent);
        [DllImport(Library)] public static extern Status tw_client_interpolate(
            IntPtr client, out float fraction);

        [DllImport(Library)] public static extern Status tw_world_list_objects(
            IntPtr client, World world, uint typeIndex, [Out] ObjectId[] ids, UIntPtr capacity,
            out UIntPtr count);
        [DllImport(Library)] public static extern Status tw_world_read_numbers(
            IntPtr client, World world, Field field, ObjectId[] ids, UIntPtr count,
            [Out] double[] values);
        [DllImport(Library)] public static extern Status tw_predict_write_number(
            IntPtr client, Field field, ObjectId id, double value);
    }
}
