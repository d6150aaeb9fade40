flowdisk_add_library(qos flowdisk_runtime absl::node_hash_map)
