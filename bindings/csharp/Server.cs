using System;
using System.Runtime.InteropServices;
using System.Text;
using static Tickwire.Interop;
using static Tickwire.NativeServer;

namespace Tickwire
{
    // This process's connection to the node that has started it, and the world of its match.
    // tickwire/tickwire_server.h documents each method. A misuse throws TickwireException.
    public sealed class Server : WorldReader, IMutableWorld, IDisposable
    {
        static readonly CallHandler Handler = HandleCall;
        static readonly IntPtr HandlerPointer = Marshal.GetFunctionPointerForDelegate(Handler);
        static Server instance;  // A process attaches once.

        readonly int[] inputValues;
        IntPtr handle;
        Game game;
        bool isInTickCall;

        public Server()
        {
            Status status = tw_server_attach(ServerApiVersion, out handle, out Error error);
            RequireOk(status, status == Status.Ok ? null : error.Message);
            Check(tw_server_get_schema_file(handle, out IntPtr bytes, out UIntPtr size));
            Schema = new Schema(CopyBytes(bytes, size));
            inputValues = new int[Schema.InputFieldCount];
            instance = this;
            tw_server_exit_out_of_memory(IntPtr.Zero);  // Only binds the function, which needs memory.
        }

        public Schema Schema { get; }
        // These three are set from Game.Load on.
        public string MatchId { get; private set; }
        public int PlayerCapacity { get; private set; }
        public int TickRate { get; private set; }
        // These two describe the current call of the Game.
        public ulong Tick { get; private set; }
        public bool IsCatchingUp { get; private set; }

        // Runs one request of the node, such as a tick, if it arrives within the timeout. Returns
        // false once the process should exit.
        public bool HandleRequest(Game game, double timeoutMs = double.PositiveInfinity)
        {
            this.game = game ?? throw new ArgumentNullException(nameof(game));
            Status status = tw_server_handle_request(handle, timeoutMs, HandlerPointer, IntPtr.Zero);
            if (status != Status.NotFound && status != Status.Stopped)
            {
                Check(status);
            }
            return status != Status.Stopped;
        }

        public void Dispose()
        {
            Check(tw_server_destroy(handle));
            handle = IntPtr.Zero;
            Schema.Dispose();
        }

        public double GetNumberParameter(string name) =>
            Check(tw_server_get_number_parameter(handle, ToValidText(name), out double value), value);
        public bool GetBoolParameter(string name) => GetNumberParameter(name) != 0;
        public string GetStringParameter(string name) => Marshal.PtrToStringUTF8(
            Check(tw_server_get_string_parameter(handle, ToValidText(name), out IntPtr value), value));

        public override int ListObjects(uint typeIndex, ObjectId[] ids) => (int)Check(
            tw_server_list_objects(handle, typeIndex, ids, GetLength(ids), out UIntPtr count), count);
        public override void ReadNumbers(Field field, ObjectId[] ids, int count, double[] values) =>
            Check(tw_server_read_numbers(handle, field, ids, CheckCount(count, ids, values), values));
        internal override void ReplaceByTarget(Field field, ObjectId[] singleId) =>
            Check(tw_server_read_references(handle, field, singleId, (UIntPtr)1, singleId));
        internal override int ReadBytes(Field field, ObjectId id, byte[] bytes) => (int)Check(
            tw_server_read_bytes(handle, field, id, bytes, GetLength(bytes), out UIntPtr size), size);
        public ObjectId GetAvatar(uint player) =>
            Check(tw_server_get_viewer(handle, player, out ObjectId avatar, out uint group), avatar);
        public uint GetGroup(uint player) =>
            Check(tw_server_get_viewer(handle, player, out ObjectId avatar, out uint group), group);

        // These two return a null id if the type is at its capacity.
        public ObjectId Spawn(uint typeIndex) =>
            CheckSpawn(tw_server_spawn(handle, typeIndex, out ObjectId id), id);
        public ObjectId SpawnPredicted(uint typeIndex) =>
            CheckSpawn(tw_server_spawn_predicted(handle, typeIndex, out ObjectId id), id);
        public void Despawn(ObjectId id) => Check(tw_server_despawn(handle, id));

        public void WriteNumbers(Field field, ObjectId[] ids, int count, double[] values) =>
            Check(tw_server_write_numbers(handle, field, ids, CheckCount(count, ids, values), values));

        public void WriteNumber(Field field, ObjectId id, double value)
        {
            SingleId[0] = id;
            SingleValue[0] = value;
            WriteNumbers(field, SingleId, 1, SingleValue);
        }

        public void WriteReference(Field field, ObjectId id, ObjectId target) =>
            Check(tw_server_write_reference(handle, field, id, target));
        public void WriteBytes(Field field, ObjectId id, byte[] bytes) =>
            Check(tw_server_write_bytes(handle, field, id, bytes, GetLength(bytes)));
        public void SetOwner(ObjectId id, uint player) => Check(tw_server_set_owner(handle, id, player));
        public void SetGroup(ObjectId id, uint group) => Check(tw_server_set_group(handle, id, group));
        public void MarkTeleported(ObjectId id) => Check(tw_server_mark_teleported(handle, id));
        public void SetViewer(uint player, ObjectId avatar, uint group = 0) =>
            Check(tw_server_set_viewer(handle, player, avatar, group));
        public void FollowPlayer(uint player, uint followedPlayer, uint group = 0, bool sharesOwnerFields = false) =>
            Check(tw_server_follow_player(handle, player, followedPlayer, group, sharesOwnerFields ? 1 : 0));
        public void SetVisibleObjects(uint player, uint typeIndex, ObjectId[] ids, int count) =>
            Check(tw_server_set_visible_objects(handle, player, typeIndex, ids,
                                                CheckCount(count, ids, nameof(ids))));

        // A value is NaN if its object did not exist at `time`.
        public void RewindNumbers(ViewTime time, Field field, ObjectId[] ids, int count, double[] values) =>
            Check(tw_server_rewind_numbers(handle, ref time, field, ids, CheckCount(count, ids, values),
                                           values));
        public void EmitEvent(uint eventType, byte[] payload, Audience audience = Audience.All,
                              uint target = 0) =>
            Check(tw_server_emit_event(handle, eventType, audience, target, payload, GetLength(payload)));
        public double DrawRandom() => Check(tw_server_draw_random(handle, out double value), value);
        public void Log(LogLevel level, string message) => Check(tw_server_log(handle, level, ToValidText(message)));
        // Returns false until the outcome of an earlier request.
        public bool RequestLevel(string name)
        {
            Status status = tw_server_request_level(handle, ToValidText(name));
            return (status != Status.FailedPrecondition || !isInTickCall) && Check(status, true);
        }

        public void SetAiPlayerCount(uint count) => Check(tw_server_set_ai_player_count(handle, count));
        public void SetAiInput(uint player, int[] values) =>
            Check(tw_server_set_ai_input(handle, player, values, GetLength(values)));
        public bool IsAiPlayer(uint player) =>
            Check(tw_server_is_ai_player(handle, player, out int isAi), isAi) != 0;
        public void Kick(uint player) => Check(tw_server_kick(handle, player));

        public double? GetRoundTripTimeMs(uint player)
        {
            Status status = tw_server_get_round_trip_time(handle, player, out double milliseconds);
            return status == Status.NotFound ? (double?)null : Check(status, milliseconds);
        }

        public void Finish(string result) => Finish(Encoding.UTF8.GetBytes(result));
        public void Finish(byte[] result) => Check(tw_server_finish(handle, result, GetLength(result)));

        void Check(Status status)
        {
            if (status != Status.Ok)
            {
                RequireOk(status, Marshal.PtrToStringUTF8(tw_server_get_error_message(handle)));
            }
        }

        T Check<T>(Status status, T value)
        {
            Check(status);
            return value;
        }

        ObjectId CheckSpawn(Status status, ObjectId id) =>
            status == Status.ResourceExhausted ? default(ObjectId) : Check(status, id);

        // An exception must not unwind through the library.
        [MonoPInvokeCallback(typeof(CallHandler))]
        static void HandleCall(IntPtr userData, IntPtr server, ref Call call)
        {
            try
            {
                try
                {
                    instance.DispatchCall(ref call);
                }
                // A failed preload costs only its request, whereas every replica would exit.
                catch (Exception exception) when (call.Kind == CallKind.PreloadLevel || !IsOutOfMemory(exception))
                {
                    tw_server_fail(server, ToValidText(exception.ToString()));
                }
            }
            catch (Exception exception) when (IsOutOfMemory(exception))
            {
                tw_server_exit_out_of_memory(server);
            }
        }

        // A task or a static constructor wraps its exception.
        static bool IsOutOfMemory(Exception exception) =>
            exception != null && (exception is OutOfMemoryException || IsOutOfMemory(exception.InnerException));

        void DispatchCall(ref Call call)
        {
            Tick = call.Tick;
            IsCatchingUp = call.IsCatchingUp != 0;
            isInTickCall = call.Kind >= CallKind.Start && call.Kind <= CallKind.LevelOutcome;
            string levelName = Marshal.PtrToStringUTF8(call.LevelName);
            switch (call.Kind)
            {
                case CallKind.Load: LoadGame(); break;
                case CallKind.Restore: game.Restore(this, CopyBytes(call.Bytes, call.Size)); break;
                case CallKind.Start: game.Start(this); break;
                case CallKind.Disconnect: game.HandleDisconnect(this, call.Player); break;
                case CallKind.Reconnect: game.HandleReconnect(this, call.Player); break;
                case CallKind.Leave: game.HandleLeave(this, call.Player, call.LeaveReason); break;
                case CallKind.MissingInput: game.HandleMissingInput(this, call.Player); break;
                case CallKind.Step: game.Step(this); break;
                case CallKind.EndRequest: game.HandleEndRequest(this); break;
                case CallKind.SetLevel: game.SetLevel(this, call.LevelId, levelName); break;
                case CallKind.DiscardLevel: game.DiscardLevel(this, call.LevelId); break;
                case CallKind.PreloadLevel:
                    if (game.PreloadLevel(this, call.LevelId, levelName))
                    {
                        Check(tw_server_complete_preload(handle));
                    }
                    break;
                case CallKind.LevelOutcome:
                    string error = Encoding.UTF8.GetString(CopyBytes(call.Bytes, call.Size));
                    game.HandleLevelOutcome(this, levelName, error == "" ? null : error);
                    break;
                case CallKind.PlayerCommand:
                    game.HandlePlayerCommand(this, call.Player, CopyBytes(call.Bytes, call.Size));
                    break;
                case CallKind.Save:
                    byte[] saved = game.Save();
                    Check(tw_server_save(handle, saved, GetLength(saved)));
                    break;
                case CallKind.BackendCommand:
                    byte[] reply = game.HandleBackendCommand(this, CopyBytes(call.Bytes, call.Size));
                    Check(tw_server_set_command_reply(handle, reply, GetLength(reply)));
                    break;
                case CallKind.Join:
                    game.HandleJoin(this, new JoinInfo
                    {
                        Player = call.Player,
                        PlayerId = Marshal.PtrToStringUTF8(call.PlayerId),
                        PlayerData = CopyBytes(call.Bytes, call.Size),
                        IsSpectator = call.IsSpectator != 0,
                        IsAi = call.IsAi != 0,
                    });
                    break;
                case CallKind.Input:
                    CopyInput(call.InputValues, inputValues);
                    game.ApplyInput(this, new PlayerInput
                    {
                        Player = call.Player,
                        Avatar = call.Avatar,
                        Values = inputValues,
                        Sequence = call.InputSequence,
                        TickRate = TickRate,
                        ViewTime = call.ViewTime,
                        AgeTicks = call.AgeTicks,
                    });
                    break;
            }
        }

        void LoadGame()
        {
            Check(tw_server_get_match_info(handle, out MatchInfo info));
            MatchId = Marshal.PtrToStringUTF8(info.MatchId);
            PlayerCapacity = (int)info.PlayerCapacity;
            TickRate = info.TickRate;
            game.Load(this);
        }
    }
}
