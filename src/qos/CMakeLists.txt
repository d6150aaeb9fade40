flowdisk_add_library(qos flowdisk_base absl::node_hash_map)
