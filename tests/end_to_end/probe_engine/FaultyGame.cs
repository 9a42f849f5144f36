// A server for game.toml whose backend commands raise exceptions.
using System;
using Tickwire;

sealed class FaultyGame : Game
{
    // Not constants, so that the processor faults.
    static string nullText = null;
    static int zero = 0;

    int commandCount;  // Not saved, so it shows that this instance has run all commands.

    public override void HandleJoin(Server server, JoinInfo join) { }
    public override void HandleLeave(Server server, uint player, LeaveReason reason) { }
    public override void ApplyInput(Server server, PlayerInput input) { }

    public override string HandleBackendCommand(Server server, string command)
    {
        ++commandCount;
        try
        {
            return RunCommand(server, command);
        }
        catch (Exception exception) when (command != "uncaught")
        {
            GC.Collect();
            string detail = exception is TickwireException ? exception.Message : exception.GetType().Name;
            return $"{commandCount} {detail}";
        }
    }

    static string RunCommand(Server server, string command)
    {
        switch (command)
        {
            case "divide": return (1 / zero).ToString();
            case "misuse": return server.Spawn(9).ToString();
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
