using System;
using Tickwire;

// A player without a window: it circles the pillar, and shoots at whoever it sees.
sealed class ShooterClient : IDisposable
{
    readonly Client client;
    readonly Rules rules;
    readonly int[] controls;
    int killCount;

    public ShooterClient(Schema schema, string token)
    {
        rules = new Rules(schema);
        controls = new int[schema.InputFieldCount];
        client = new Client(schema, token);
        client.PredictInput += (world, input) =>
        {
            if (!input.Avatar.IsNull())
            {
                rules.MovePlayer(world, input);
            }
        };
        client.PrimaryChanged += term => Console.WriteLine($"failover to term {term}");
    }

    // Returns true if the match has ended normally.
    public bool PlayMatch()
    {
        while (client.State.ConnectionState != ConnectionState.Disconnected)
        {
            client.Wait(16);
            RunFrame();
        }
        Console.WriteLine($"{client.DisconnectReason}: {killCount} kills, {client.Stats.CorrectionCount} corrections");
        return client.DisconnectReason == "match_ended";
    }

    public void Dispose() => client.Dispose();

    // In an engine, this is the body of the frame's update function.
    void RunFrame()
    {
        client.Receive();
        for (ClientState state = client.State; state.IsInputDue != 0; state = client.State)
        {
            if (!state.Avatar.IsNull())
            {
                ChooseControls(state);
            }
            client.SubmitInput(controls);
        }
        client.Send();
        for (GameEvent kill = client.PollEvent(); kill != null; kill = client.PollEvent())
        {
            Console.WriteLine($"kill {++killCount} by player {BitConverter.ToUInt32(kill.Payload, 0)}");
        }
    }

    void ChooseControls(ClientState state)
    {
        WorldReader predicted = client.GetWorld(World.Predicted);
        double x = predicted.ReadNumber(rules.X, state.Avatar), y = predicted.ReadNumber(rules.Y, state.Avatar);
        int direction = state.Player % 2 == 0 ? 1 : -1;
        controls[rules.MoveX] = (y > 0 ? -1 : 1) * direction;
        controls[rules.MoveY] = (x > 0 ? 1 : -1) * direction;
        controls[rules.Fire] = 0;
        client.Interpolate();
        WorldReader drawn = client.GetWorld(World.Blended);
        foreach (ObjectId other in drawn.ListObjects(rules.PlayerType))
        {
            if (other.Index != state.Avatar.Index)
            {
                double angle = Math.Atan2(drawn.ReadNumber(rules.Y, other) - y, drawn.ReadNumber(rules.X, other) - x);
                controls[rules.AimDegrees] = ((int)Math.Round(angle * 180 / Math.PI) + 360) % 360;
                controls[rules.Fire] = 1;
            }
        }
    }
}
