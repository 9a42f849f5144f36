# The client in a browser

## The toolchain

| Option | Verdict |
| --- | --- |
| Debian's Emscripten 3.1.6 | Not tried. It uses Clang 14, whose libc++ lacks the ranges that the client uses. |
| A newer Emscripten from conda-forge | Not tried here. An earlier trial gave 246 kB after gzip. Each fresh machine would download a second LLVM. |
| Clang 19 with Debian's wasi-libc and libc++ | Chosen: 259 kB after gzip. The sources compiled unchanged, apart from the source of entropy. |

The price is that there are no exceptions. The C API validates its arguments, so only a bug or a lack of memory throws. Each client
has its own instance of the module, so a trap ends only that client, and the garbage collector frees it without a `dispose`.

## What failed

- `--export-dynamic` exported 1,575 symbols of libc++, and the module had 331 kB. The build now exports the functions that the
  JavaScript files name.
- `--unresolved-symbols=ignore-all` was meant for the absent `UdpClient`. It also hid `__cxa_thread_atexit`, and the first snapshot
  trapped. The glue now defines what is absent, and the link is strict.
- The test ended the browser with a signal. Debian's command is a shell script that does not forward it, so a run that had passed
  hung until its timeout. The test now closes the browser's pipe.

The arena's page predicts nothing. Its movement code is C++, and a copy in JavaScript would be a second one to keep exact.
