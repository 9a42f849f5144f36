# Packaging and the C API

## The problem

A studio must reach a running match from an installation, a git URL or a Debian package without reading
`src/`. A client build must not need the server's libraries. Engines bind C, not C++.

## Static C++ libraries, one shared C library

The C++ API has templates and standard types in its signatures, so it has no stable ABI, and its libraries
are static. The cost is that a consumer needs the development packages of every dependency. One file,
`cmake/dependencies.cmake`, finds them for both the build and the installed package, split by component.

Hidden visibility does not cover the instantiations of standard templates, so the shared library also has
a version script. The packaging test compares its exports with the header's declarations.

## How a C client gets the schema

| Option | Outcome |
| --- | --- |
| Builder functions in C | Not built. The schema would be declared twice, and the two would drift apart. |
| Sent in the handshake | Not built. It makes every join larger, and a client could not look up its fields before it connects. |
| A file that the server writes | Chosen. It stores the arguments of the `add_*` calls, so parsing repeats their validation. |

## Worlds by name

Handing out pointers to worlds would be the direct translation, but they dangle after the next datagram, and
a C# caller cannot be expected to track that. A world is a constant instead, and every call resolves it and
checks every id. Bulk reads keep that cheap, and keep the number of P/Invoke transitions independent of the
number of objects.

## The slowest call

`client_bench` times every per-frame call. Reading all positions of about 1,200 objects, on a machine with
other load, in microseconds (p50):

| Version | Blended | Smoothed | Plain view |
| --- | --- | --- | --- |
| One C++ call per value (17b07d0) | 63 | 44 | 9 |
| Columns and field looked up once per call | 39 | 42 | 11 |
| Fields that are not predicted skip the smoother (d732954) | 27 | 10 | 9 |

The last step did not touch blending, so the difference between 39 and 27 is the noise of that machine. The
slowest call now is `tw_client_handle_datagram`, which decodes the snapshot.

## Windows

This was replaced by [a self-contained build](self-contained-client.md).

The UDP driver uses Asio, so no source file tests for an operating system, except for the export macro.
Debian has MinGW-w64 but none of the dependencies for it, so CI only compiles. To learn whether that check
means anything, they were built once from Debian's source packages:

| Library | How |
| --- | --- |
| fmt 9.1, Highway 1.0.3, xxHash 0.8.1 | CMake with a MinGW toolchain file, static |
| OpenSSL 3.0 | `./Configure mingw64 no-shared`; link `ws2_32` and `crypt32` |
| ISA-L 2.30 | Only `ec_base.c` and `ec_base_aliases.c`, its portable code, as a DLL |

A static ISA-L failed to link, because static OpenSSL also defines `gf_mul`. After that the installed
package built both examples unchanged, and the C example played through a failover under Wine 8 with no
correction.

A wrong guess: the DLL had 68 aligned AVX stores to the stack, which looked like GCC's known stack alignment
fault on Windows. All 68 were in OpenSSL's assembly, so no compiler flag was added.

## Test time

`scripts/test_packaging.sh` compiles the library three more times (client only, FetchContent, MinGW). It
works in a temporary directory, and makes ccache hash relative paths, so that later runs hit the cache.
