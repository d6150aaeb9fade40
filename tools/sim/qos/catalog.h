// The named cases. docs/simulator.md describes them.
#pragma once

#include "sim/qos/case.h"

namespace flowdisk::sim {

std::map<std::string, QosCase> list_cases();

}  // namespace flowdisk::sim
