pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
# Replaces malloc, except under a sanitizer, whose own comes first.
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
flowdisk_add_library(node flowdisk_api flowdisk_config flowdisk_coordinator flowdisk_host
                     flowdisk_libvirt flowdisk_manager flowdisk_metadata flowdisk_server PkgConfig::systemd
                     PkgConfig::jemalloc)
