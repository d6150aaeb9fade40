flowdisk_add_test(base flowdisk_base)
