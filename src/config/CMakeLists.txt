find_package(tomlplusplus REQUIRED)
flowdisk_add_library(config flowdisk_linux flowdisk_placement flowdisk_store absl::strings
                     nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
