#include "api/request_target.h"

#include <boost/url/src.hpp>

namespace flowdisk {

Result<ApiRequest> parse_request_target(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) {
    return make_error(ErrorCode::kInvalidArgument, "the request target is not a valid URL path: {}",
                      url.error().message());
  }
  ApiRequest request{.path = url->path()};
  for (const boost::urls::param& parameter : url->params()) {
    if (!parameter.key.empty()) {
      request.query[parameter.key] = parameter.value;
    }
  }
  // A decoded slash in a name would select another operation.
  for (const std::string& segment : url->segments()) {
    if (segment.contains('/')) {
      return make_error(ErrorCode::kInvalidArgument, "a name in the path {} contains '/'", target);
    }
  }
  return request;
}

}  // namespace flowdisk
