flowdisk_add_library(host flowdisk_dispatch flowdisk_nbd flowdisk_placement flowdisk_protocol
                     flowdisk_qos flowdisk_replication flowdisk_vhost)
