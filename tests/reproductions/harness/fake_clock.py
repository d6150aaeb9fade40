"""The value of LD_PRELOAD that runs flowdisk under libfaketime."""

import glob

# libfaketime allocates during its initialization, and jemalloc reads the clock during its own, so
# the two deadlock. The C and C++ libraries therefore precede jemalloc, and supply the allocator.
FAKETIME_PRELOAD = ":".join(
    [*glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libc.so.6", "libstdc++.so.6"]
)
