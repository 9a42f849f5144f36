using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Tickwire
{
    // A call of the library has failed, and has had no effect.
    public sealed class TickwireException : Exception
    {
        public TickwireException(Status status, string message) : base(message) { Status = status; }

        public Status Status { get; }
    }

    // Unity's ahead-of-time compiler recognizes a callback by this attribute's name.
    [AttributeUsage(AttributeTargets.Method)]
    sealed class MonoPInvokeCallbackAttribute : Attribute
    {
        public MonoPInvokeCallbackAttribute(Type delegateType) { }
    }

    static class Interop
    {
        public static void RequireOk(Status status, string message)
        {
            if (status != Status.Ok)
            {
                throw new TickwireException(status, message);
            }
        }

        // Mono's marshaller throws for half of a surrogate pair, as at the end of a shortened name.
        public static string ToValidText(string text) =>
            text == null ? null : Encoding.UTF8.GetString(Encoding.UTF8.GetBytes(text));

        public static UIntPtr GetLength(Array array) => (UIntPtr)(array?.Length ?? 0);

        // The library cannot check the length of an array.
        public static UIntPtr CheckCount(int count, Array array, string name)
        {
            if (count < 0 || count > (array?.Length ?? 0))
            {
                throw new ArgumentOutOfRangeException(
                    nameof(count), $"count ({count}) must be from 0 to the length of {name}");
            }
            return (UIntPtr)count;
        }

        public static UIntPtr CheckCount(int count, ObjectId[] ids, double[] values)
        {
            CheckCount(count, ids, nameof(ids));
            return CheckCount(count, values, nameof(values));
        }

        public static byte[] CopyBytes(IntPtr source, UIntPtr size)
        {
            var bytes = new byte[(int)size];
            if (bytes.Length > 0)
            {
                Marshal.Copy(source, bytes, 0, bytes.Length);
            }
            return bytes;
        }

        public static void CopyInput(IntPtr source, int[] values)
        {
            if (values.Length > 0)
            {
                Marshal.Copy(source, values, 0, values.Length);
            }
        }
    }
}
