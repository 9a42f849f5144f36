// Prints C++ assertions that every declaration of the C# binding agrees with the C headers:
// constants, sizes and offsets of structs, and the parameters of functions and callbacks.
using System;
using System.Linq;
using System.Reflection;
using System.Runtime.InteropServices;
using System.Text.RegularExpressions;

static class BindingAssertions
{
    // A value's signature is its size, negated for a floating-point number.
    const string Prelude = @"#include <tickwire/tickwire_server.h>
#include <array>
#include <type_traits>
template <class T> constexpr int signature = int{sizeof(T)} * (std::is_floating_point_v<T> ? -1 : 1);
template <> constexpr int signature<void> = 0;
template <class R, class... P> constexpr auto list_signatures(R (*)(P...)) {
  return std::array{signature<R>, signature<P>...};
}";

    static string ToSnakeCase(string name) => Regex.Replace(name, "(?<=.)[A-Z]", "_$0").ToLower();

    static string GetConstantPrefix(Type type) =>
        type == typeof(Tickwire.FieldKind) ? "TW_FIELD_" :
        type == typeof(Tickwire.Visibility) ? "TW_VISIBLE_TO_" :
        type == typeof(Tickwire.EventTiming) ? "TW_EVENTS_" :
        type == typeof(Tickwire.BroadcastState) ? "TW_BROADCAST_" :
        type == typeof(Tickwire.CallKind) ? "TW_CALL_" :
        type == typeof(Tickwire.LeaveReason) ? "TW_LEAVE_" :
        type == typeof(Tickwire.Audience) ? "TW_AUDIENCE_" :
        type == typeof(Tickwire.LogLevel) ? "TW_LOG_" :
        type == typeof(Tickwire.World) ? "TW_WORLD_" : "TW_";

    static int GetSignature(Type type) =>
        type == typeof(void) ? 0 :
        !type.IsValueType ? IntPtr.Size :
        type == typeof(float) || type == typeof(double) ? -Marshal.SizeOf(type) :
        Marshal.SizeOf(type.IsEnum ? Enum.GetUnderlyingType(type) : type);

    static void PrintAssertion(string condition) => Console.WriteLine($"static_assert({condition});");

    static void PrintConstants(Type type)
    {
        foreach (FieldInfo field in type.GetFields().Where(field => field.IsLiteral))
        {
            string name = GetConstantPrefix(type) + ToSnakeCase(field.Name).ToUpper();
            PrintAssertion($"{name} == {field.GetRawConstantValue()}");
        }
    }

    static void PrintFunction(string pointer, MethodInfo method)
    {
        var types = method.GetParameters().Select(parameter => parameter.ParameterType)
            .Prepend(method.ReturnType);
        PrintAssertion($"list_signatures({pointer}) == " +
                       $"std::array{{{string.Join(", ", types.Select(GetSignature))}}}");
    }

    static void PrintStruct(Type type)
    {
        string name = "tw_" + ToSnakeCase(type.Name);
        PrintAssertion($"sizeof({name}) == {Marshal.SizeOf(type)}");
        foreach (FieldInfo field in type.GetFields())
        {
            string member = ToSnakeCase(field.Name);
            PrintAssertion($"offsetof({name}, {member}) == {Marshal.OffsetOf(type, field.Name)}");
            if (field.FieldType.IsPrimitive)
            {
                PrintAssertion($"signature<decltype({name}::{member})> == {GetSignature(field.FieldType)}");
            }
        }
    }

    static void Main()
    {
        Console.WriteLine(Prelude);
        Type[] types = typeof(Tickwire.Native).Assembly.GetTypes();
        foreach (Type type in types.Where(type => type.Namespace == "Tickwire" && !type.IsNested))
        {
            PrintConstants(type);
            if (type.IsValueType && !type.IsEnum)
            {
                PrintStruct(type);
            }
        }
        foreach (MethodInfo method in new[] { typeof(Tickwire.Native), typeof(Tickwire.NativeServer) }
                     .SelectMany(type => type.GetMethods()).Where(method => method.IsStatic))
        {
            PrintFunction(method.Name, method);
        }
        PrintFunction("tw_call_handler{}", typeof(Tickwire.CallHandler).GetMethod("Invoke"));
        foreach (FieldInfo field in typeof(Tickwire.Callbacks).GetFields().Where(field => field.Name != "UserData"))
        {
            Type type = types.Single(other => other.Name == field.Name.Replace("Handle", "") + "Callback");
            PrintFunction($"tw_callbacks{{}}.{ToSnakeCase(field.Name)}", type.GetMethod("Invoke"));
        }
    }
}
