find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
flowdisk_add_library(config flowdisk_linux flowdisk_placement tomlplusplus::tomlplusplus
                     absl::strings nlohmann_json::nlohmann_json)
