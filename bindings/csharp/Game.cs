using System.Linq;
using System.Text;

namespace Tickwire
{
    // The rules of one match, as tickwire::Game in tickwire/game.h. An exception that leaves one of
    // these methods aborts the match, with its message and stack trace as the reason.
    public abstract class Game
    {
        // Always first. Load the level here. There is no world yet.
        public virtual void Load(Server server) { }
        // Populates the world of a new match. An instance that continues one gets Restore instead.
        public virtual void Start(Server server) { }

        public abstract void HandleJoin(Server server, JoinInfo join);
        public virtual void HandleDisconnect(Server server, uint player) { }
        public virtual void HandleReconnect(Server server, uint player) { }
        public abstract void HandleLeave(Server server, uint player, LeaveReason reason);
        // Both return the reply, or null. Override the first for commands that are text, or the second
        // for any bytes.
        public virtual string HandleBackendCommand(Server server, string command) => null;
        public virtual byte[] HandleBackendCommand(Server server, byte[] command)
        {
            string text = Encoding.UTF8.GetString(command);
            return Encoding.UTF8.GetBytes(Encoding.UTF8.GetBytes(text).SequenceEqual(command)
                ? HandleBackendCommand(server, text) ?? ""
                : "error: the command was ignored, because this game takes only UTF-8 text");
        }

        public abstract void ApplyInput(Server server, PlayerInput input);
        public virtual void HandleMissingInput(Server server, uint player) { }
        // `command` comes from an untrusted client.
        public virtual void HandlePlayerCommand(Server server, uint player, byte[] command) { }
        public virtual void Step(Server server) { }
        // Call Server.Finish here to supply a result.
        public virtual void HandleEndRequest(Server server) { }

        // For Server.RequestLevel, on every replica. Called once per tick until it returns true, so
        // start an asynchronous load and poll it. An exception fails only this load.
        public virtual bool PreloadLevel(Server server, ulong levelId, string name) => true;
        // Each preload ends with one of these two. SetLevel also precedes Restore.
        public virtual void SetLevel(Server server, ulong levelId, string name) { }
        public virtual void DiscardLevel(Server server, ulong levelId) { }
        // `error` is null if every replica has loaded the level, which is then set.
        public virtual void HandleLevelOutcome(Server server, string name, string error) { }

        // Returns all state that is not in the world, or null. It runs after every tick.
        public virtual byte[] Save() => null;
        // Continues the match from the world, which is read-only here, and from the output of Save.
        public virtual void Restore(Server server, byte[] saved) { }
    }

    public struct JoinInfo
    {
        public uint Player;
        public string PlayerId;
        public byte[] PlayerData;
        public bool IsSpectator;
        public bool IsAi;
    }
}
