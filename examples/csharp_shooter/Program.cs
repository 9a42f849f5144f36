// A small shooter whose server and client are both in C#. docs/engines.md shows how to run it.
using System;
using System.IO;
using Tickwire;

static class Program
{
    static int Main(string[] arguments)
    {
        try
        {
            if (arguments.Length == 1 && arguments[0] == "server")
            {
                RunServer();
                return 0;
            }
            if (arguments.Length == 3 && arguments[0] == "client")
            {
                using (var schema = new Schema(File.ReadAllBytes(arguments[1])))
                using (var client = new ShooterClient(schema, arguments[2]))
                {
                    return client.PlayMatch() ? 0 : 1;
                }
            }
            Console.Error.WriteLine("usage: Shooter.exe server | Shooter.exe client SCHEMA_FILE TOKEN");
        }
        catch (Exception exception) when (exception is TickwireException || exception is IOException)
        {
            Console.Error.WriteLine($"error: {exception.Message}");
        }
        return 2;
    }

    static void RunServer()
    {
        using (var server = new Server())
        {
            var game = new ShooterGame();
            while (server.HandleRequest(game))
            {
            }
        }
    }
}
