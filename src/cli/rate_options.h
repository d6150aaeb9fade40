// The options that give a disk, a policy or an attached snapshot its rates.
#pragma once

#include "cli/output.h"

namespace flowdisk {

inline const Parameter kPolicyOption{"--policy", "A named policy instead of the rate options"};
inline const Parameter kSerialOption{
    "--serial", "The guest's serial number, of up to 20 characters; default: NAME"};
inline const Parameter kOvercommitFlag{"--allow-overcommit",
                                       "Accept reservations past 90% of the measured capacity",
                                       Parameter::Kind::kFlag};

std::vector<Parameter> append_rate_options(std::vector<Parameter> parameters);
/// Adds the given policy options to `body`, sends it and prints any warning. Returns the response.
Document send_with_rates(const Arguments& arguments, const std::string& method,
                         const std::string& path, Document body);
void print_warning(const Document& response);

}  // namespace flowdisk
