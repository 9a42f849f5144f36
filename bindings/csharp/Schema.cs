using System;
using System.Collections.Generic;
using static Tickwire.Interop;
using static Tickwire.Native;

namespace Tickwire
{
    // Converts names to indices. Do that once, at start-up.
    public sealed class Schema : IDisposable
    {
        // `file` is the output of `tickwire schema --output FILE`.
        public Schema(byte[] file)
        {
            Status status = tw_schema_parse(file, Interop.GetLength(file), out IntPtr handle, out Error error);
            Interop.RequireOk(status, status == Status.Ok ? null : error.Message);
            Handle = handle;
            tw_schema_get_info(Handle, out SchemaInfo info);
            InputFieldCount = (int)info.InputFieldCount;
        }

        // For the functions of Native.
        public IntPtr Handle { get; private set; }
        public int InputFieldCount { get; }

        public uint FindType(string name) =>
            RequireFound(tw_schema_find_type(Handle, ToValidText(name), out uint index), index, "type", name);

        public Field FindField(string typeName, string name) =>
            RequireFound(tw_schema_find_field(Handle, ToValidText(typeName), ToValidText(name), out Field field), field, "field",
                         $"{typeName}.{name}");

        // Returns the elements of an array, which are read and written as other fields are.
        public Field[] FindArray(string typeName, string name)
        {
            var elements = new List<Field> { FindField(typeName, $"{name}[0]") };
            Field field;
            while (tw_schema_find_field(Handle, ToValidText(typeName), ToValidText($"{name}[{elements.Count}]"),
                                        out field) == Status.Ok)
            {
                elements.Add(field);
            }
            return elements.ToArray();
        }

        public int FindInputField(string name) =>
            RequireFound(tw_schema_find_input_field(Handle, ToValidText(name), out int index), index, "input", name);

        public uint FindEvent(string name) =>
            RequireFound(tw_schema_find_event(Handle, ToValidText(name), out uint index), index, "event", name);

        public void Dispose()
        {
            tw_schema_destroy(Handle);
            Handle = IntPtr.Zero;
        }

        T RequireFound<T>(Status status, T value, string kind, string name)
        {
            Interop.RequireOk(status, Handle == IntPtr.Zero
                ? "the schema is disposed" : $"the schema has no {kind} \"{name}\"");
            return value;
        }
    }
}
