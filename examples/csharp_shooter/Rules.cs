using System;
using Tickwire;

// What the server and the client share: the schema's indices, the level and the movement.
sealed class Rules
{
    public const double HalfArenaSize = 20;
    const double PillarRadius = 3;  // The level is one pillar, at the origin.
    const double Speed = 6;

    public readonly uint PlayerType, KillEvent;
    public readonly Field X, Y, Owner, Health, NextShotTick, KillCount;
    public readonly int MoveX, MoveY, AimDegrees, Fire;

    public Rules(Schema schema)
    {
        PlayerType = schema.FindType("player");
        KillEvent = schema.FindEvent("kill");
        X = schema.FindField("player", "x");
        Y = schema.FindField("player", "y");
        Owner = schema.FindField("player", "$owner");
        Health = schema.FindField("player", "health");
        NextShotTick = schema.FindField("player", "next_shot_tick");
        KillCount = schema.FindField("player", "kill_count");
        MoveX = schema.FindInputField("move_x");
        MoveY = schema.FindInputField("move_y");
        AimDegrees = schema.FindInputField("aim_degrees");
        Fire = schema.FindInputField("fire");
    }

    public void MovePlayer(IMutableWorld world, PlayerInput input)
    {
        double step = Speed / input.TickRate;
        double x = world.ReadNumber(X, input.Avatar) + input.Values[MoveX] * step;
        double y = world.ReadNumber(Y, input.Avatar) + input.Values[MoveY] * step;
        if (x * x + y * y > PillarRadius * PillarRadius)
        {
            world.WriteNumber(X, input.Avatar, Math.Max(-HalfArenaSize, Math.Min(HalfArenaSize, x)));
            world.WriteNumber(Y, input.Avatar, Math.Max(-HalfArenaSize, Math.Min(HalfArenaSize, y)));
        }
    }

    // Stands in for an engine's ray cast.
    public static bool HasLineOfSight(double fromX, double fromY, double toX, double toY)
    {
        double deltaX = toX - fromX, deltaY = toY - fromY;
        double squaredLength = deltaX * deltaX + deltaY * deltaY + 1e-9;
        double share = Math.Max(0, Math.Min(1, -(fromX * deltaX + fromY * deltaY) / squaredLength));
        double nearestX = fromX + share * deltaX, nearestY = fromY + share * deltaY;
        return nearestX * nearestX + nearestY * nearestY > PillarRadius * PillarRadius;
    }
}
