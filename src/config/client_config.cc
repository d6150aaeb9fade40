#include "config/client_config.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/table_reader.h"
#include "config/values.h"

namespace flowdisk {
namespace {

constexpr std::string_view kScheme = "https://";

std::vector<std::string> get_urls(TableReader& table, const std::string& key) {
  std::vector<std::string> urls = table.get_strings(key);
  for (std::string& url : urls) {
    if (url.ends_with('/')) {
      url.pop_back();
    }
    if (!url.starts_with(kScheme) || !parse_endpoint(url.substr(kScheme.size()), 443)) {
      table.fail(key, "expected URLs of the form https://HOST:PORT");
    }
  }
  return urls;
}

std::string format_array(std::vector<std::string> values) {
  std::ranges::transform(values, values.begin(), quote_toml);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

}  // namespace

ClientConfig load_client_config(const Path& path) {
  const toml::table table = parse_toml(read_file(path), path);
  TableReader root(table);
  if (table.contains("servers")) {
    root.fail("servers", "expected a client.toml, not the file of a cluster or node");
  }
  const Path directory = std::filesystem::canonical(path).parent_path();
  ClientConfig config{get_urls(root, "managers"), get_urls(root, "etcd"),
                      directory / root.find_string("credentials_directory").value_or("."),
                      root.get_boolean("plaintext_data", false)};
  if (const auto socket_directory = root.find_string("socket_directory")) {
    config.socket_directory = (directory / *socket_directory).lexically_normal();
  }
  root.reject_unknown_keys();
  if (config.manager_urls.empty()) {
    root.fail("managers", "expected at least one URL");
  }
  return config;
}

std::string format_client_config(const ClientConfig& config) {
  std::string text =
      fmt::format("managers = {}\netcd = {}\ncredentials_directory = {}\nplaintext_data = {}\n",
                  format_array(config.manager_urls), format_array(config.etcd_urls),
                  quote_toml(config.credentials_directory.string()), config.is_data_plaintext);
  if (!config.socket_directory.empty()) {
    text += fmt::format("socket_directory = {}\n", quote_toml(config.socket_directory.string()));
  }
  return text;
}

}  // namespace flowdisk
