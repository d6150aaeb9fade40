#pragma once

#include <string>
#include <string_view>

#include "base/types.h"
#include "protocol/layers.pb.h"
#include "protocol/ledger.pb.h"

namespace flowdisk {

/// Returns the HMAC-SHA256 with which `host_name` proves to a server that the manager attached
/// `disk` to it under `attach_epoch`, with `view`.
std::string compute_attachment_token(std::string_view secret, DiskId disk, uint32_t attach_epoch,
                                     std::string_view host_name, const pb::DiskView& view = {});

/// Compares in constant time.
bool verify_attachment_token(std::string_view token, std::string_view secret, DiskId disk,
                             uint32_t attach_epoch, std::string_view host_name,
                             const pb::DiskView& view = {});

/// Returns the token with which `host_name` proves to a manager that it has exported the disk.
std::string compute_event_token(std::string_view secret, DiskId disk, std::string_view disk_name,
                                std::string_view host_name);
/// Returns the signature of `pb::Attachment::migration_record`.
std::string compute_migration_token(std::string_view secret, std::string_view record);
/// Returns the identifier of an aggregated policy that only a holder of `secret` can derive.
std::string compute_policy_token(std::string_view secret, std::string_view policy_name);
/// Returns `pb::SignedRates::signature` for the other fields of `rates`.
std::string compute_rates_signature(std::string_view secret, std::string_view ledger_token,
                                    const pb::SignedRates& rates);
/// Compares in constant time.
bool are_tokens_equal(std::string_view token, std::string_view expected);

}  // namespace flowdisk
