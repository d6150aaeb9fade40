pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET GLOBAL libgcrypt)
flowdisk_add_library(linux flowdisk_runtime PkgConfig::uring PkgConfig::gcrypt OpenSSL::SSL)
