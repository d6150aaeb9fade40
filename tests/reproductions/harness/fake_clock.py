"""The value of LD_PRELOAD that runs flowdisk under libfaketime."""

import glob

FAKETIME_PRELOAD = glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")[0]
