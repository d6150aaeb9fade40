pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
flowdisk_add_library(base PkgConfig::isal fmt::fmt spdlog::spdlog absl::btree absl::flat_hash_map
                     absl::flat_hash_set absl::inlined_vector absl::function_ref Threads::Threads)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS
                                                  FLOWDISK_VERSION="${PROJECT_VERSION}")
