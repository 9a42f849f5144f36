using System;
using System.Runtime.ExceptionServices;
using System.Runtime.InteropServices;
using static Tickwire.Interop;
using static Tickwire.Native;

namespace Tickwire
{
    public delegate void OptionsEditor(ref ClientOptions options);

    // A player's connection, on the library's socket. tickwire/tickwire.h documents each method. An
    // exception of a handler is thrown by the method that has run it. Call Dispose at the end.
    public sealed class Client : IDisposable
    {
        static readonly PredictInputCallback PredictInputDelegate = HandleInput;
        static readonly unsafe ViewCallback ViewDelegate = HandleView;
        static readonly PrimaryChangeCallback PrimaryChangeDelegate = HandlePrimaryChange;
        static readonly SpawnOutcomeCallback SpawnOutcomeDelegate = HandleSpawnOutcome;

        readonly int[] inputValues;
        readonly ClientWorld[] worlds = new ClientWorld[(int)World.Blended + 1];
        GCHandle self;
        ExceptionDispatchInfo handlerException;

        // Starts connecting, and returns at once.
        public Client(Schema schema, string token, OptionsEditor editOptions = null)
        {
            inputValues = new int[schema.InputFieldCount];
            for (int index = 0; index < worlds.Length; ++index)
            {
                worlds[index] = new ClientWorld(this, (World)index);
            }
            RequireOk(tw_client_options_init(out ClientOptions options, ApiVersion),
                      "the library has another API version than this binding");
            editOptions?.Invoke(ref options);
            self = GCHandle.Alloc(this);
            options.Callbacks = new Callbacks
            {
                UserData = GCHandle.ToIntPtr(self),
                PredictInput = Marshal.GetFunctionPointerForDelegate(PredictInputDelegate),
                HandleView = Marshal.GetFunctionPointerForDelegate(ViewDelegate),
                HandlePrimaryChange = Marshal.GetFunctionPointerForDelegate(PrimaryChangeDelegate),
                HandleSpawnOutcome = Marshal.GetFunctionPointerForDelegate(SpawnOutcomeDelegate),
            };
            Status status = tw_client_connect(schema.Handle, ref options, ToValidText(token), out IntPtr handle,
                                              out Error error);
            if (status != Status.Ok)
            {
                self.Free();
                RequireOk(status, error.Message);
            }
            Handle = handle;
        }

        // Run the server's movement function here.
        public event Action<IMutableWorld, PlayerInput> PredictInput;
        public event Action<ViewChange> ViewChanged;
        public event Action<ulong> PrimaryChanged;
        // The spawn key, and the server's object or a null id.
        public event Action<int, ObjectId> SpawnResolved;

        // For the functions of Native.
        public IntPtr Handle { get; private set; }
        public ClientState State => Check(tw_client_get_state(Handle, out ClientState state), state);
        public Stats Stats => Check(tw_client_get_stats(Handle, out Stats stats), stats);
        public string DisconnectReason => Marshal.PtrToStringUTF8(State.DisconnectReason);

        public WorldReader GetWorld(World world) => worlds[(int)world];
        public void Wait(double timeoutMs) => Check(tw_client_wait(Handle, timeoutMs));
        public void Receive() => Check(tw_client_receive(Handle));
        public void Send() => Check(tw_client_send(Handle));
        public void SetSecondInterface(string name) => Check(tw_client_set_second_interface(Handle, ToValidText(name)));
        public void Disconnect() => Check(tw_client_disconnect(Handle));
        public float Interpolate() => Check(tw_client_interpolate(Handle, out float fraction), fraction);
        public ulong SubmitInput(int[] values) =>
            Check(tw_client_submit_input(Handle, values, GetLength(values), out ulong sequence), sequence);
        public ulong SubmitCommand(byte[] bytes) =>
            Check(tw_client_submit_command(Handle, bytes, GetLength(bytes), out ulong sequence), sequence);

        // Returns null if there is none.
        public unsafe GameEvent PollEvent()
        {
            Status status = tw_client_poll_event(Handle, out Event source);
            if (status == Status.NotFound)
            {
                return null;
            }
            Check(status);
            return new GameEvent
            {
                Sequence = source.Sequence,
                Tick = source.Tick,
                Type = source.Type,
                Payload = CopyBytes((IntPtr)source.Payload, (UIntPtr)source.PayloadSize),
            };
        }

        public void Dispose()
        {
            if (Handle != IntPtr.Zero)
            {
                Check(tw_client_destroy(Handle));
                Handle = IntPtr.Zero;
                self.Free();
            }
        }

        internal void Check(Status status)
        {
            ExceptionDispatchInfo exception = handlerException;
            handlerException = null;
            exception?.Throw();
            if (status != Status.Ok)
            {
                RequireOk(status, Handle == IntPtr.Zero
                    ? "the client is disposed" : Marshal.PtrToStringUTF8(tw_client_get_error_message(Handle)));
            }
        }

        internal T Check<T>(Status status, T value)
        {
            Check(status);
            return value;
        }

        // An exception must not unwind through the library, so it is kept for Check.
        static void RunHandler<T>(IntPtr userData, T argument, Action<Client, T> handler)
        {
            var client = (Client)GCHandle.FromIntPtr(userData).Target;
            ExceptionDispatchInfo firstException = client.handlerException;
            client.handlerException = null;
            try
            {
                handler(client, argument);
            }
            catch (Exception exception)
            {
                firstException = firstException ?? ExceptionDispatchInfo.Capture(exception);
            }
            client.handlerException = firstException;
        }

        [MonoPInvokeCallback(typeof(PredictInputCallback))]
        static void HandleInput(IntPtr userData, IntPtr handle, ref InputContext inputContext) =>
            RunHandler(userData, inputContext, (client, context) =>
            {
                CopyInput(context.Values, client.inputValues);
                client.PredictInput?.Invoke(client.worlds[(int)World.Predicted], new PlayerInput
                {
                    Player = context.Player,
                    Avatar = context.Avatar,
                    Values = client.inputValues,
                    Sequence = context.Sequence,
                    TickRate = context.TickRate,
                    IsResimulation = context.IsResimulation != 0,
                });
            });

        [MonoPInvokeCallback(typeof(ViewCallback))]
        static unsafe void HandleView(IntPtr userData, IntPtr handle, ulong tick, ViewChange* changes,
                                      UIntPtr changeCount)
        {
            for (int index = 0; index < (int)changeCount; ++index)
            {
                RunHandler(userData, changes[index], (client, change) => client.ViewChanged?.Invoke(change));
            }
        }

        [MonoPInvokeCallback(typeof(PrimaryChangeCallback))]
        static void HandlePrimaryChange(IntPtr userData, IntPtr handle, ulong newTerm) =>
            RunHandler(userData, newTerm, (client, term) => client.PrimaryChanged?.Invoke(term));

        [MonoPInvokeCallback(typeof(SpawnOutcomeCallback))]
        static void HandleSpawnOutcome(IntPtr userData, IntPtr handle, int spawnKey, ObjectId id) =>
            RunHandler(userData, (spawnKey, id),
                       (client, outcome) => client.SpawnResolved?.Invoke(outcome.Item1, outcome.Item2));
    }

    public sealed class GameEvent
    {
        public ulong Sequence, Tick;
        public uint Type;
        public byte[] Payload;
    }
}
