// Formats the API's documents for a terminal.
#pragma once

#include <string>
#include <vector>

#include "cli/api_client.h"

namespace flowdisk {

inline const Parameter kJsonFlag{"--json", "Print JSON", Parameter::Kind::kFlag};
inline const Parameter kNameParameter{"NAME", "Letters, digits, '.', '_' and '-'",
                                      Parameter::Kind::kRequired};
inline const Parameter kSnapshotParameter{"DISK@NAME", "A disk and the name of its snapshot",
                                          Parameter::Kind::kRequired};

/// Rounds a number. Null gives "-".
std::string format_value(const Document& value);
std::string format_bytes(const Document& value);
/// For a rate of which 0 means none.
std::string format_optional_rate(const Document& value);
std::string format_optional_bandwidth(const Document& value);
/// For the API's `Rebuild` object.
std::string format_rebuild(const Document& rebuild);

struct Column {
  std::string heading;
  std::string key;
  std::string (*format)(const Document&) = format_value;
};
using Columns = std::vector<Column>;

std::string format_table(const Document& items, const Columns& columns);
/// One line for each of `columns`.
std::string format_details(const Document& item, const Columns& columns);
/// For the API's `Status` object.
std::string format_status(const Document& status);

/// Prints `document` if --json was given, and otherwise `text`.
void print_result(const Arguments& arguments, const Document& document, const std::string& text);

/// Each of `filters` is an option that is named after a query parameter.
Query build_query(const Arguments& arguments, const std::vector<Parameter>& filters);
/// Returns the subcommand "list" for the collection at `path`.
Command create_list_command(const std::string& path, const Columns& columns,
                            std::vector<Parameter> filters = {});
/// Returns the subcommand "show NAME" for the collection at `path`.
Command create_show_command(const std::string& path, const Columns& columns);
/// Returns a subcommand that deletes NAME from the collection at `path`.
Command create_delete_command(std::string name, std::string description, const std::string& path);

extern const Columns kFlowColumns;
extern const std::vector<Parameter> kFlowFilters;

}  // namespace flowdisk
