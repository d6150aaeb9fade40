pkg_check_modules(metadata_curl REQUIRED IMPORTED_TARGET GLOBAL libcurl)
flowdisk_add_library(metadata flowdisk_linux PkgConfig::metadata_curl absl::strings)
