pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
flowdisk_add_library(linux flowdisk_runtime PkgConfig::uring OpenSSL::SSL)
