using System;
using static Tickwire.Interop;
using static Tickwire.Native;

namespace Tickwire
{
    // One of a client's worlds. Client.PredictInput exposes the predicted one as IMutableWorld.
    sealed class ClientWorld : WorldReader, IMutableWorld
    {
        readonly Client client;
        readonly World world;

        public ClientWorld(Client client, World world)
        {
            this.client = client;
            this.world = world;
        }

        IntPtr Handle => client.Handle;

        public override int ListObjects(uint typeIndex, ObjectId[] ids) => (int)client.Check(
            tw_world_list_objects(Handle, world, typeIndex, ids, GetLength(ids), out UIntPtr count), count);
        public override void ReadNumbers(Field field, ObjectId[] ids, int count, double[] values) =>
            client.Check(tw_world_read_numbers(Handle, world, field, ids, CheckCount(count, ids, values),
                                               values));
        internal override void ReplaceByTarget(Field field, ObjectId[] singleId) =>
            client.Check(tw_world_read_references(Handle, world, field, singleId, (UIntPtr)1, singleId));
        internal override int ReadBytes(Field field, ObjectId id, byte[] bytes) => (int)client.Check(
            tw_world_read_bytes(Handle, world, field, id, bytes, GetLength(bytes), out UIntPtr size), size);

        public void WriteNumber(Field field, ObjectId id, double value) =>
            client.Check(tw_predict_write_number(Handle, field, id, value));
        public void WriteReference(Field field, ObjectId id, ObjectId target) =>
            client.Check(tw_predict_write_reference(Handle, field, id, target));
        public void WriteBytes(Field field, ObjectId id, byte[] bytes) =>
            client.Check(tw_predict_write_bytes(Handle, field, id, bytes, GetLength(bytes)));
        public void Despawn(ObjectId id) => client.Check(tw_predict_despawn(Handle, id));
        public void MarkTeleported(ObjectId id) => client.Check(tw_predict_mark_teleported(Handle, id));

        public ObjectId SpawnPredicted(uint typeIndex)
        {
            Status status = tw_predict_spawn(Handle, typeIndex, out ObjectId id);
            return status == Status.ResourceExhausted ? default(ObjectId) : client.Check(status, id);
        }
    }
}
