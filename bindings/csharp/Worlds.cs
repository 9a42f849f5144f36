// What the server's world and a client's worlds have in common, so that both can run one movement
// function.
using System;

namespace Tickwire
{
    public static class ObjectIdExtensions
    {
        public static bool IsNull(this ObjectId id) => id.Generation == 0;
    }

    public abstract class WorldReader
    {
        // Arguments of the calls for one object, which so allocate nothing.
        internal readonly ObjectId[] SingleId = new ObjectId[1];
        internal readonly double[] SingleValue = new double[1];

        internal WorldReader() { }

        // Fills `ids`, and returns the number of objects, which may be larger.
        public abstract int ListObjects(uint typeIndex, ObjectId[] ids);
        // Reads one field of the first `count` of `ids`.
        public abstract void ReadNumbers(Field field, ObjectId[] ids, int count, double[] values);

        public ObjectId[] ListObjects(uint typeIndex)
        {
            var ids = new ObjectId[ListObjects(typeIndex, null)];
            ListObjects(typeIndex, ids);
            return ids;
        }

        public double ReadNumber(Field field, ObjectId id)
        {
            SingleId[0] = id;
            ReadNumbers(field, SingleId, 1, SingleValue);
            return SingleValue[0];
        }

        public ObjectId ReadReference(Field field, ObjectId id)
        {
            SingleId[0] = id;
            ReplaceByTarget(field, SingleId);
            return SingleId[0];
        }

        public byte[] ReadBytes(Field field, ObjectId id)
        {
            var bytes = new byte[ReadBytes(field, id, null)];
            ReadBytes(field, id, bytes);
            return bytes;
        }

        internal abstract void ReplaceByTarget(Field field, ObjectId[] singleId);
        internal abstract int ReadBytes(Field field, ObjectId id, byte[] bytes);
    }

    // The server's world, or a client's predicted one.
    public interface IMutableWorld
    {
        ObjectId[] ListObjects(uint typeIndex);
        double ReadNumber(Field field, ObjectId id);
        ObjectId ReadReference(Field field, ObjectId id);
        byte[] ReadBytes(Field field, ObjectId id);
        void WriteNumber(Field field, ObjectId id, double value);
        void WriteReference(Field field, ObjectId id, ObjectId target);
        void WriteBytes(Field field, ObjectId id, byte[] bytes);
        // While an input is applied. Returns a null id if the type is at its capacity.
        ObjectId SpawnPredicted(uint typeIndex);
        void Despawn(ObjectId id);
        void MarkTeleported(ObjectId id);
    }

    // One input, on the server or in a client's prediction.
    public struct PlayerInput
    {
        public uint Player;
        public ObjectId Avatar;
        public int[] Values;  // By input field. The next input overwrites them.
        public ulong Sequence;
        public int TickRate;
        public bool IsResimulation;  // On a client.
        public ViewTime ViewTime;    // On the server.
        public int AgeTicks;         // On the server.
    }
}
