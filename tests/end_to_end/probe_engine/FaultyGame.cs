// A server for game.toml whose backend commands raise exceptions, add an AI player and change the level.
using System;
using System.IO;
using Tickwire;

sealed class FaultyGame : Game
{
    // Not constants, so that the processor faults.
    static string nullText = null;
    static int zero = 0;

    int commandCount;  // Not saved, so it shows that this instance has run all commands.

    string level = "first";
    string outcome = "none";
    int preloadCallCount;
    int discardCount;

    public override bool PreloadLevel(Server server, ulong levelId, string name) =>
        name == "missing" ? throw new FileNotFoundException() : ++preloadCallCount > 10;
    public override void SetLevel(Server server, ulong levelId, string name) => level = name;
    public override void DiscardLevel(Server server, ulong levelId) => ++discardCount;
    public override void HandleLevelOutcome(Server server, string name, string error) =>
        outcome = $"{name}:{(error == null ? "ok" : error.Contains("FileNotFound") ? "FileNotFound" : error)}";
    public override void Restore(Server server, byte[] saved) => server.Log(LogLevel.Info, $"restored on {level}");

    public override void HandleJoin(Server server, JoinInfo join)
    {
        ObjectId bullet = server.Spawn(server.Schema.FindType("bullet"));
        server.SetViewer(join.Player, bullet);
        server.WriteBytes(server.Schema.FindField("bullet", "log"), bullet, new byte[join.IsAi ? 1024 : 0]);
    }

    public override void Step(Server server)
    {
        if (server.IsAiPlayer(0))
        {
            server.SetAiInput(0, new[] { 1000 });
        }
    }

    string DescribeState(Server server)
    {
        ObjectId bullet = server.GetAvatar(0);
        Field[] trail = server.Schema.FindArray("bullet", "trail");
        return bullet.IsNull() ? "" : $"level={level} outcome={outcome} discarded={discardCount} " +
            $"trail={trail.Length},{server.ReadNumber(trail[69], bullet)} " +
            $"log={server.ReadBytes(server.Schema.FindField("bullet", "log"), bullet).Length}";
    }

    public override void HandleLeave(Server server, uint player, LeaveReason reason) { }
    public override void ApplyInput(Server server, PlayerInput input) =>
        server.WriteNumber(server.Schema.FindField("bullet", "trail[69]"), input.Avatar, input.Values[0]);

    public override string HandleBackendCommand(Server server, string command)
    {
        ++commandCount;
        try
        {
            return RunCommand(server, command);
        }
        catch (Exception exception) when (command != "uncaught" && command != "out-of-memory")
        {
            GC.Collect();
            string detail = exception is TickwireException ? exception.Message : exception.GetType().Name;
            return $"{commandCount} {detail}";
        }
    }

    // Echoes a command whose first byte is 0xff.
    public override byte[] HandleBackendCommand(Server server, byte[] command) =>
        command[0] == 0xff ? command : base.HandleBackendCommand(server, command);

    string RunCommand(Server server, string command)
    {
        if (command.StartsWith("request "))
        {
            return $"{server.RequestLevel(command.Substring(8))} {server.RequestLevel("other")}";
        }
        switch (command)
        {
            case "add-ai": server.SetAiPlayerCount(1); return "";
            case "log-half": server.Log(LogLevel.Info, "name \U0001F600".Substring(0, 6)); return "logged";
            case "state": return DescribeState(server);
            case "out-of-memory": throw new AggregateException(new OutOfMemoryException());
            case "divide": return (1 / zero).ToString();
            case "misuse": return server.Spawn(10).ToString();
            case "overrun": server.ReadNumbers(default(Field), new ObjectId[2], 2, new double[1]); return "";
            case "level": return server.GetStringParameter("level");
            default: return nullText.Length.ToString();
        }
    }

    static void Main()
    {
        var server = new Server();
        var game = new FaultyGame();
        while (server.HandleRequest(game, 5))
        {
        }
    }
}
