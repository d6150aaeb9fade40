pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
flowdisk_add_library(base absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
                     absl::function_ref absl::inlined_vector absl::strings fmt::fmt PkgConfig::isal
                     spdlog::spdlog Threads::Threads)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS
                                                  FLOWDISK_VERSION="${PROJECT_VERSION}")
