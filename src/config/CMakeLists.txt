find_package(tomlplusplus REQUIRED)
flowdisk_add_library(config flowdisk_linux flowdisk_placement tomlplusplus::tomlplusplus
                     absl::strings)
