// Plays the hockey example through P/Invoke until the match ends. In Unity, RunFrame without its
// wait is the body of Update, and the two callbacks also need [MonoPInvokeCallback].
//
//   mcs -unsafe -out:HockeyClient.exe *.cs ../../bindings/csharp/Native.cs
//   hockey schema --output hockey.schema
//   mono HockeyClient.exe hockey.schema TOKEN
using System;
using System.IO;
using System.Runtime.InteropServices;
using Tickwire;
using static Tickwire.Native;

static class Program
{
    // Each array has one entry per axis.
    static readonly float[] PositionLimits = { 10, 5 };
    static readonly Field[] PaddlePosition = new Field[2];
    static readonly Field[] PuckPosition = new Field[2];
    static readonly int[] MoveInputs = new int[2];

    // The library holds pointers to these, so the garbage collector must not free them.
    static readonly PredictInputCallback PredictInputDelegate = PredictInput;
    static readonly PrimaryChangeCallback PrimaryChangeDelegate = HandlePrimaryChange;

    static IntPtr client;
    static int frameCount;

    // Exits instead of throwing, because an exception must not leave a callback.
    static void RequireOk(Status status, string message = null)
    {
        if (status != Status.Ok)
        {
            message = message ?? Marshal.PtrToStringAnsi(tw_client_get_error_message(client));
            Console.Error.WriteLine($"{status}: {message}");
            Environment.Exit(2);
        }
    }

    static void FindFields(IntPtr schema)
    {
        const string message = "this is not the schema of the hockey example";
        for (int axis = 0; axis < 2; ++axis)
        {
            string name = axis == 0 ? "x" : "y";
            RequireOk(tw_schema_find_field(schema, "paddle", name, out PaddlePosition[axis]), message);
            RequireOk(tw_schema_find_field(schema, "puck", name, out PuckPosition[axis]), message);
            RequireOk(tw_schema_find_input_field(schema, "move_" + name, out MoveInputs[axis]), message);
        }
    }

    static void Connect(byte[] schemaFile, string token)
    {
        RequireOk(tw_schema_parse(schemaFile, (UIntPtr)schemaFile.Length, out IntPtr schema,
                                  out Error error), error.Message);
        FindFields(schema);
        RequireOk(tw_client_options_init(out ClientOptions options, ApiVersion),
                  "the library has another version");
        options.Callbacks.PredictInput = Marshal.GetFunctionPointerForDelegate(PredictInputDelegate);
        options.Callbacks.HandlePrimaryChange =
            Marshal.GetFunctionPointerForDelegate(PrimaryChangeDelegate);
        RequireOk(tw_client_connect(schema, ref options, token, out client, out error), error.Message);
        tw_schema_destroy(schema);
    }

    static float ReadNumber(World world, Field field, ObjectId id)
    {
        var values = new double[1];
        RequireOk(tw_world_read_numbers(client, world, field, new[] { id }, (UIntPtr)1, values));
        return (float)values[0];
    }

    static float ReadPuckPosition(World world, Field field)
    {
        var ids = new ObjectId[1];
        RequireOk(tw_world_list_objects(client, world, field.TypeIndex, ids, (UIntPtr)1,
                                        out UIntPtr count));
        return count == UIntPtr.Zero ? 0 : ReadNumber(world, field, ids[0]);
    }

    // The same arithmetic as `move_paddle` in examples/hockey/hockey.h. The casts keep the runtime
    // from computing at a higher precision than the server does.
    static void PredictInput(IntPtr userData, IntPtr caller, ref InputContext context)
    {
        for (int axis = 0; axis < 2; ++axis)
        {
            int control = Marshal.ReadInt32(context.Values, MoveInputs[axis] * sizeof(int));
            float distance = (float)((float)((float)(control / 100f) * 6) / context.TickRate);
            float position =
                (float)(ReadNumber(World.Predicted, PaddlePosition[axis], context.Avatar) + distance);
            float limit = PositionLimits[axis];
            RequireOk(tw_predict_write_number(client, PaddlePosition[axis], context.Avatar,
                                              Math.Max(-limit, Math.Min(limit, position))));
        }
    }

    static void HandlePrimaryChange(IntPtr userData, IntPtr caller, ulong term)
    {
        Console.WriteLine($"failover to term {term}");
    }

    // Stands in for a player's controls.
    static void ChasePuck(ObjectId paddle)
    {
        var values = new int[2];
        for (int axis = 0; axis < 2; ++axis)
        {
            float distance = ReadPuckPosition(World.View, PuckPosition[axis]) -
                             ReadNumber(World.Predicted, PaddlePosition[axis], paddle);
            values[MoveInputs[axis]] = (int)(distance * 200);
        }
        RequireOk(tw_client_submit_input(client, values, (UIntPtr)2, out ulong sequence));
    }

    // Stands in for a renderer: prints one frame in 60.
    static void DrawFrame(ClientState state)
    {
        RequireOk(tw_client_interpolate(client, out float fraction));
        if (frameCount++ % 60 == 0)
        {
            float puckX = ReadPuckPosition(World.Blended, PuckPosition[0]);
            float paddleX = ReadNumber(World.Smoothed, PaddlePosition[0], state.Avatar);
            Console.WriteLine($"puck x={puckX:F2}, paddle x={paddleX:F2}, " +
                              $"acknowledged inputs: {state.AcknowledgedSequence}");
        }
    }

    static ClientState GetState()
    {
        RequireOk(tw_client_get_state(client, out ClientState state));
        return state;
    }

    static void RunFrame()
    {
        RequireOk(tw_client_wait(client, 16));
        RequireOk(tw_client_receive(client));
        for (ClientState state = GetState(); state.IsInputDue != 0; state = GetState())
        {
            ChasePuck(state.Avatar);
        }
        RequireOk(tw_client_send(client));
        Event gameEvent;
        while (tw_client_poll_event(client, out gameEvent) == Status.Ok)
        {
            Console.WriteLine($"event of type {gameEvent.Type} at tick {gameEvent.Tick}");
        }
        if (GetState().Avatar.Generation != 0)
        {
            DrawFrame(GetState());
        }
    }

    static int Main(string[] arguments)
    {
        if (arguments.Length != 2 || !File.Exists(arguments[0]))
        {
            Console.Error.WriteLine("usage: mono HockeyClient.exe SCHEMA_FILE TOKEN");
            return 2;
        }
        Connect(File.ReadAllBytes(arguments[0]), arguments[1]);
        while (GetState().ConnectionState != ConnectionState.Disconnected)
        {
            RunFrame();
        }
        string reason = Marshal.PtrToStringAnsi(GetState().DisconnectReason);
        RequireOk(tw_client_get_stats(client, out Stats stats));
        Console.WriteLine($"{reason}: {stats.ViewCount} views, {stats.CorrectionCount} corrections");
        tw_client_destroy(client);
        return reason == "match_ended" ? 0 : 1;
    }
}
