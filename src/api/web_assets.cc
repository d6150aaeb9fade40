#include "api/web_assets.h"

#include <map>

namespace flowdisk {

std::optional<ApiResponse> find_web_asset(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kContents = {
#include "web_assets.inc"
  };
  static const std::map<std::string_view, std::string> kContentTypes = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"},
  };
  const auto asset = kContents.find(path == "/" ? "/index.html" : path);
  if (asset == kContents.end()) {
    return std::nullopt;
  }
  const auto& [name, content] = *asset;
  return ApiResponse{200, std::string(content), kContentTypes.at(name.substr(name.rfind('.')))};
}

}  // namespace flowdisk
