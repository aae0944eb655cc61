# Building the SDK without the nodes

`pip install` had no `pyproject.toml`, and CMake could not configure the SDK without SQLite, libsrtp, TypeScript and the rest.

- `LISTCAST_SDK_ONLY` adds only the directories that the SDK links, found by following the targets. A list would go stale with each new dependency.
- A pure Python wheel would install, and then fail at import without `liblistcast0`. So the wheel compiles the library: about 7 CPU minutes,
  measured on a loaded machine. That is why CI only checks the configuration, and `make test-sdk-builds` does the rest.
- For arm64, `dpkg --add-architecture` changes the build machine's package database. `tools/create-sysroot` unpacks the packages into `build/` instead.
  The code needed no change. QEMU's user mode lacks `SO_TIMESTAMPNS`, so the test links a replacement; no real arm64 machine has run it.
- The SONAME stays, because the C interface is stable and C and Python programs should survive an upgrade. The C++ symbol version had to be raised by
  hand, which is easy to forget; it is now the minor version.

## Ctrl-C in Python

ctypes prints and drops an exception of a callback, `KeyboardInterrupt` included. A `try` in the callback is not enough: a signal that arrives
during the C call raises at the callback's first instruction. Replacing the SIGINT handler around each call would cost two system calls, and miss a SIGTERM
handler that calls `sys.exit`. The package replaces `sys.unraisablehook` around each call on the main thread, and raises afterwards. The event that was being
delivered is lost to the handler.
