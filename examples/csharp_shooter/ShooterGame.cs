using System;
using Tickwire;

// The server: hitscan shots with lag compensation, and relevance by line of sight.
sealed class ShooterGame : Game
{
    const int MaxPlayerCount = 128, FullHealth = 100;
    const double PlayerRadius = 0.6, SpawnRadius = 8;

    readonly ObjectId[] players = new ObjectId[MaxPlayerCount], visible = new ObjectId[MaxPlayerCount];
    readonly double[] xs = new double[MaxPlayerCount], ys = new double[MaxPlayerCount];
    Rules rules;
    double damage;
    int totalKillCount;  // Not in the world, so it is saved and restored.

    public override void Load(Server server)
    {
        rules = new Rules(server.Schema);
        damage = server.GetNumberParameter("damage");
    }

    public override void HandleJoin(Server server, JoinInfo join)
    {
        if (join.IsSpectator)
        {
            return;
        }
        ObjectId avatar = server.Spawn(rules.PlayerType);
        double angle = server.DrawRandom() * 2 * Math.PI;
        server.SetOwner(avatar, join.Player);
        server.SetViewer(join.Player, avatar);
        server.WriteNumber(rules.X, avatar, SpawnRadius * Math.Cos(angle));
        server.WriteNumber(rules.Y, avatar, SpawnRadius * Math.Sin(angle));
        server.WriteNumber(rules.Health, avatar, FullHealth);
    }

    public override void HandleLeave(Server server, uint player, LeaveReason reason)
    {
        if (!server.GetAvatar(player).IsNull())
        {
            server.Despawn(server.GetAvatar(player));
        }
    }

    public override void ApplyInput(Server server, PlayerInput input)
    {
        rules.MovePlayer(server, input);
        if (input.Values[rules.Fire] != 0 && server.Tick >= server.ReadNumber(rules.NextShotTick, input.Avatar))
        {
            server.WriteNumber(rules.NextShotTick, input.Avatar, server.Tick + (ulong)server.TickRate / 4);
            ObjectId target = FindTarget(server, input);
            if (!target.IsNull())
            {
                ApplyHit(server, input, target);
            }
        }
    }

    public override void Step(Server server)
    {
        int count = server.ListObjects(rules.PlayerType, players);
        server.ReadNumbers(rules.X, players, count, xs);
        server.ReadNumbers(rules.Y, players, count, ys);
        for (int viewer = 0; viewer < count; ++viewer)
        {
            int visibleCount = 0;
            for (int other = 0; other < count; ++other)
            {
                if (Rules.HasLineOfSight(xs[viewer], ys[viewer], xs[other], ys[other]))
                {
                    visible[visibleCount++] = players[other];
                }
            }
            uint player = (uint)server.ReadNumber(rules.Owner, players[viewer]) - 1;
            server.SetVisibleObjects(player, rules.PlayerType, visible, visibleCount);
        }
    }

    public override void HandleEndRequest(Server server) => server.Finish($"{totalKillCount} kills");
    public override byte[] Save() => BitConverter.GetBytes(totalKillCount);
    public override void Restore(Server server, byte[] saved) => totalKillCount = BitConverter.ToInt32(saved, 0);

    // Tests the shot against the positions that the shooter saw.
    ObjectId FindTarget(Server server, PlayerInput input)
    {
        int count = server.ListObjects(rules.PlayerType, players);
        server.RewindNumbers(input.ViewTime, rules.X, players, count, xs);
        server.RewindNumbers(input.ViewTime, rules.Y, players, count, ys);
        double x = server.ReadNumber(rules.X, input.Avatar), y = server.ReadNumber(rules.Y, input.Avatar);
        double angle = input.Values[rules.AimDegrees] * Math.PI / 180;
        double directionX = Math.Cos(angle), directionY = Math.Sin(angle);
        double nearestDistance = double.PositiveInfinity;
        ObjectId target = default(ObjectId);
        for (int index = 0; index < count; ++index)
        {
            double distance = (xs[index] - x) * directionX + (ys[index] - y) * directionY;
            double offset = (xs[index] - x) * directionY - (ys[index] - y) * directionX;
            if (players[index].Index != input.Avatar.Index && distance >= 0 && distance < nearestDistance &&
                Math.Abs(offset) < PlayerRadius && Rules.HasLineOfSight(x, y, xs[index], ys[index]))
            {
                nearestDistance = distance;
                target = players[index];
            }
        }
        return target;
    }

    void ApplyHit(Server server, PlayerInput input, ObjectId target)
    {
        double health = server.ReadNumber(rules.Health, target) - damage;
        server.WriteNumber(rules.Health, target, health > 0 ? health : FullHealth);
        if (health <= 0)
        {
            ++totalKillCount;
            server.WriteNumber(rules.KillCount, input.Avatar, server.ReadNumber(rules.KillCount, input.Avatar) + 1);
            server.EmitEvent(rules.KillEvent, BitConverter.GetBytes(input.Player));
        }
    }
}
