pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
# Replaces malloc, except under a sanitizer, whose own comes first. See journal/server-speed.md.
pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
flowdisk_add_library(node flowdisk_api flowdisk_config flowdisk_coordinator flowdisk_host
                     flowdisk_libvirt flowdisk_manager flowdisk_metadata flowdisk_server PkgConfig::systemd
                     PkgConfig::tcmalloc)
