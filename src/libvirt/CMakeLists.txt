find_package(pugixml REQUIRED)
flowdisk_add_library(libvirt flowdisk_config flowdisk_host pugixml::pugixml)
