pkg_check_modules(metadata_curl REQUIRED IMPORTED_TARGET GLOBAL libcurl)
flowdisk_add_library(metadata flowdisk_linux absl::strings nlohmann_json::nlohmann_json
                     PkgConfig::metadata_curl)
