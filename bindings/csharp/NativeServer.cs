// P/Invoke declarations of all of tickwire/tickwire_server.h, which documents them.
using System;
using System.Runtime.InteropServices;

namespace Tickwire
{
    public enum CallKind
    {
        Load, Restore, Save, Start, Join, Disconnect, Reconnect, Leave, BackendCommand, Input,
        MissingInput, PlayerCommand, Step, EndRequest, LevelOutcome, PreloadLevel, SetLevel,
        DiscardLevel,
    }

    public enum LeaveReason { Quit, TimedOut, Kicked, CrashedGame }

    public enum Audience { All, Group, Player }

    public enum LogLevel { Info, Warning, Error }

    public struct ViewTime
    {
        public ulong FromTick, ToTick;
        public uint Fraction, Viewer;
    }

    public struct Call
    {
        public CallKind Kind;
        public int IsCatchingUp;
        public ulong Tick;
        public uint Player;
        public ObjectId Avatar;
        public IntPtr PlayerId, Bytes;
        public UIntPtr Size;
        public int IsSpectator;
        public LeaveReason LeaveReason;
        public IntPtr InputValues;
        public ulong InputSequence;
        public ViewTime ViewTime;
        public int AgeTicks;
        public int IsAi;
        public ulong LevelId;
        public IntPtr LevelName;
    }

    public struct MatchInfo
    {
        public IntPtr MatchId;
        public uint PlayerCapacity;
        public int TickRate;
    }

    [UnmanagedFunctionPointer(CallingConvention.Cdecl)]
    public delegate void CallHandler(IntPtr userData, IntPtr server, ref Call call);

    public static class NativeServer
    {
        public const uint ServerApiVersion = 2;
        public const uint NoPlayer = 0xffff;
        const string Library = "tickwire_server";

        [DllImport(Library)] public static extern Status tw_server_attach(
            uint apiVersion, out IntPtr server, out Error error);
        [DllImport(Library)] public static extern Status tw_server_destroy(IntPtr server);
        [DllImport(Library)] public static extern IntPtr tw_server_get_error_message(IntPtr server);
        [DllImport(Library)] public static extern Status tw_server_get_schema_file(
            IntPtr server, out IntPtr bytes, out UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_handle_request(
            IntPtr server, double timeoutMs, IntPtr handler, IntPtr userData);
        [DllImport(Library)] public static extern Status tw_server_get_match_info(
            IntPtr server, out MatchInfo info);
        [DllImport(Library)] public static extern Status tw_server_get_number_parameter(
            IntPtr server, string name, out double value);
        [DllImport(Library)] public static extern Status tw_server_get_string_parameter(
            IntPtr server, string name, out IntPtr value);
        [DllImport(Library)] public static extern Status tw_server_exit_out_of_memory(IntPtr server);
        [DllImport(Library)] public static extern Status tw_server_fail(
            IntPtr server, string message);
        [DllImport(Library)] public static extern Status tw_server_save(
            IntPtr server, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_set_command_reply(
            IntPtr server, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_spawn_predicted(
            IntPtr server, uint typeIndex, out ObjectId id);
        [DllImport(Library)] public static extern Status tw_server_list_objects(
            IntPtr server, uint typeIndex, [Out] ObjectId[] ids, UIntPtr capacity,
            out UIntPtr count);
        [DllImport(Library)] public static extern Status tw_server_read_numbers(
            IntPtr server, Field field, ObjectId[] ids, UIntPtr count, [Out] double[] values);
        [DllImport(Library)] public static extern Status tw_server_read_references(
            IntPtr server, Field field, ObjectId[] ids, UIntPtr count, [Out] ObjectId[] targets);
        [DllImport(Library)] public static extern Status tw_server_read_bytes(
            IntPtr server, Field field, ObjectId id, [Out] byte[] bytes, UIntPtr capacity,
            out UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_get_viewer(
            IntPtr server, uint player, out ObjectId avatar, out uint group);
        [DllImport(Library)] public static extern Status tw_server_spawn(
            IntPtr server, uint typeIndex, out ObjectId id);
        [DllImport(Library)] public static extern Status tw_server_despawn(
            IntPtr server, ObjectId id);
        [DllImport(Library)] public static extern Status tw_server_write_numbers(
            IntPtr server, Field field, ObjectId[] ids, UIntPtr count, double[] values);
        [DllImport(Library)] public static extern Status tw_server_write_reference(
            IntPtr server, Field field, ObjectId id, ObjectId target);
        [DllImport(Library)] public static extern Status tw_server_write_bytes(
            IntPtr server, Field field, ObjectId id, byte[] bytes, UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_set_owner(
            IntPtr server, ObjectId id, uint player);
        [DllImport(Library)] public static extern Status tw_server_set_group(
            IntPtr server, ObjectId id, uint group);
        [DllImport(Library)] public static extern Status tw_server_mark_teleported(
            IntPtr server, ObjectId id);
        [DllImport(Library)] public static extern Status tw_server_set_viewer(
            IntPtr server, uint player, ObjectId avatar, uint group);
        [DllImport(Library)] public static extern Status tw_server_follow_player(
            IntPtr server, uint player, uint followedPlayer, uint group, int sharesOwnerFields);
        [DllImport(Library)] public static extern Status tw_server_set_visible_objects(
            IntPtr server, uint player, uint typeIndex, ObjectId[] ids, UIntPtr count);
        [DllImport(Library)] public static extern Status tw_server_rewind_numbers(
            IntPtr server, ref ViewTime time, Field field, ObjectId[] ids, UIntPtr count,
            [Out] double[] values);
        [DllImport(Library)] public static extern Status tw_server_emit_event(
            IntPtr server, uint eventType, Audience audience, uint target, byte[] bytes,
            UIntPtr size);
        [DllImport(Library)] public static extern Status tw_server_draw_random(
            IntPtr server, out double value);
        [DllImport(Library)] public static extern Status tw_server_get_round_trip_time(
            IntPtr server, uint player, out double milliseconds);
        [DllImport(Library)] public static extern Status tw_server_log(
            IntPtr server, LogLevel level, string message);
        [DllImport(Library)] public static extern Status tw_server_set_ai_player_count(
            IntPtr server, uint count);
        [DllImport(Library)] public static extern Status tw_server_set_ai_input(
            IntPtr server, uint player, int[] values, UIntPtr count);
        [DllImport(Library)] public static extern Status tw_server_is_ai_player(
            IntPtr server, uint player, out int isAi);
        [DllImport(Library)] public static extern Status tw_server_request_level(
            IntPtr server, string name);
        [DllImport(Library)] public static extern Status tw_server_complete_preload(IntPtr server);
        [DllImport(Library)] public static extern Status tw_server_kick(IntPtr server, uint player);
        [DllImport(Library)] public static extern Status tw_server_finish(
            IntPtr server, byte[] bytes, UIntPtr size);
    }
}
