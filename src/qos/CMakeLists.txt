flowdisk_add_library(qos flowdisk_protocol flowdisk_runtime absl::node_hash_map Boost::headers)
