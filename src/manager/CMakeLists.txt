find_package(nlohmann_json REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
flowdisk_add_library(manager flowdisk_qos flowdisk_replication nlohmann_json::nlohmann_json
                     PkgConfig::prometheus absl::flat_hash_map absl::flat_hash_set absl::time)
