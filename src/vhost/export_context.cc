#include "vhost/export_context.h"

#include <spdlog/spdlog.h>

namespace flowdisk::vhost {

void ExportContext::log_warning(std::string_view message) {
  if (loop.now() >= next_warning_time) {
    next_warning_time = loop.now() + 1s;
    spdlog::warn("disk {}: {}", disk_name, message);
  }
}

}  // namespace flowdisk::vhost
