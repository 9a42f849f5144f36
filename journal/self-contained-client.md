# A client that is one file

## The problem

`libtickwire.so` loaded 18 MB of shared libraries, five DLLs with MinGW, and its build needed pkg-config, GNU `asm`
and builtins. ARM64 did not compile. CI only compiled the Windows client and never linked it.

## The cipher library

| Option | Outcome |
| --- | --- |
| OpenSSL, static | Not built. The EVP functions load the default provider, which refers to every algorithm, so the linker can drop little of a library that alone exceeds the 3 MB target. It also defines `gf_mul`, as ISA-L does. |
| libsodium | Not built. Its AES-GCM needs AES-NI, and has only 256-bit keys, so the wire format would change. |
| The system's library on each platform | Not built: one implementation per platform, and Linux has none. |
| Mbed TLS, twelve source files | Chosen. |

The server keeps OpenSSL and intel-ipsec-mb, which are faster. `mbedtls_test` runs the tests of the cipher and of
tokens on Mbed TLS, including the vector that pins the bytes on the wire. Mbed TLS 2.28 has no ARM64 AES
instructions, so that client uses its table-based AES.

Mbed TLS documents that decryption may not be in place, so the wrapper copies first.

## The other dependencies

They are compiled from Debian's source packages, which apt verifies, so the versions are those of the normal build.
ISA-L contributes only its portable C. The encoder is left out of a client-only build; it keeps its `asm`.

| Platform | Stripped size, bytes |
| --- | --- |
| Linux x86-64 | 1,405,832 |
| Linux ARM64 | 1,184,008 |
| Windows x86-64 | 2,444,800 |

## ARM64

SVE's vector types have no size, and the kernels keep vectors in arrays, so the SVE targets are disabled and NEON
remains. One call inlined a NEON function into code without that target; it is now dispatched like the others.

The test build uses `-O1` to save time. With warnings as errors it failed on a false `maybe-uninitialized` inside
`std::sort`, so warnings are checked on x86-64 and in the ARM64 client only.

## A processor without AES-NI

A fallback to OpenSSL at run time would put a virtual call and a cache miss on every datagram, for virtual
machines that only hide the instructions. `doctor`, `node` and `Client::connect` name the cause instead. The shipped
client needs no AES-NI, and plays under `qemu-x86_64 -cpu core2duo` in the test.

## The C# binding

A list of names would not notice a changed struct. The test prints `static_assert`s from the binding by
reflection, compiles them against the header, and then compares the names. Its first run caught
`TW_MAX_DATAGRAM_BYTES`, which was changing at that time.

## A wrong guess

The first failover test delivered events but no view on two platforms, which looked like a fault of the bundled
xxHash or ISA-L. The server had been built one commit before the client, across a change of the snapshot format.
