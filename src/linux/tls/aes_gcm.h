// AES-128-GCM. See journal/tls-record-layer.md.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/buffer.h"

namespace flowdisk {

/// One key, for one thread at a time. The destructor erases the key.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16;

  virtual ~AesGcm() = default;

  /// Writes the ciphertext of the concatenated `parts`, and then the tag, to `output`.
  virtual void encrypt(const Nonce& nonce, ByteSpan associated_data,
                       std::span<const ByteSpan> parts, std::byte* output) = 0;
  /// `input` is a ciphertext followed by its tag. Returns false if the tag is wrong; `output` must
  /// not be used then.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input,
                                     std::byte* output) = 0;
  virtual void prefetch_key() const {}
};

/// Uses intel-ipsec-mb on x86-64 with AES-NI. With AVX-512, that takes a fifth of the time of
/// OpenSSL 3.0.
std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key);
/// What `create_aes_gcm` returns on all other processors.
std::unique_ptr<AesGcm> create_portable_aes_gcm(const AesGcm::Key& key);

}  // namespace flowdisk
