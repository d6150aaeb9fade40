find_package(ZLIB REQUIRED)
flowdisk_add_library(check flowdisk_base nlohmann_json::nlohmann_json ZLIB::ZLIB)
