# Runs inside the test guest, which has no libraries.
add_executable(flowdisk-guest-load guest/load.cc)
target_compile_options(flowdisk-guest-load PRIVATE -fno-sanitize=all)
target_link_options(flowdisk-guest-load PRIVATE -static -fno-sanitize=all)
