flowdisk_add_test(node flowdisk_node)
