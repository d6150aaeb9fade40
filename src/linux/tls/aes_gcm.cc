#include "linux/tls/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/prefetch.h"

#ifdef __x86_64__
// Without this macro, the header omits the alignment of `gcm_key_data`.
#define LINUX
#include <intel-ipsec-mb.h>
#endif

namespace flowdisk {
namespace {

const uint8_t* to_octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* to_octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpensslAesGcm final : public AesGcm {
 public:
  explicit OpensslAesGcm(const Key& key) {
    FLOWDISK_CHECK(EVP_EncryptInit(context_, EVP_aes_128_gcm(), to_octets(key.data()), nullptr));
  }
  ~OpensslAesGcm() override { EVP_CIPHER_CTX_free(context_); }

  void encrypt(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> parts,
               std::byte* output) override {
    FLOWDISK_CHECK(EVP_EncryptInit(context_, nullptr, nullptr, to_octets(nonce.data())));
    transform_bytes(associated_data, nullptr);
    for (const ByteSpan part : parts) {
      transform_bytes(part, output);
      output += part.size();
    }
    FLOWDISK_CHECK(finish_message() &&
                   EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_GCM_GET_TAG, kTagBytes, output));
  }

  bool decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input,
               std::byte* output) override {
    FLOWDISK_CHECK(EVP_DecryptInit(context_, nullptr, nullptr, to_octets(nonce.data())));
    transform_bytes(associated_data, nullptr);
    transform_bytes(input.first(input.size() - kTagBytes), output);
    FLOWDISK_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_GCM_SET_TAG, kTagBytes,
                                       const_cast<std::byte*>(input.last(kTagBytes).data())));
    return finish_message();
  }

 private:
  void transform_bytes(ByteSpan input, std::byte* output) {
    int size = 0;
    FLOWDISK_CHECK(input.empty() || EVP_CipherUpdate(context_, to_octets(output), &size,
                                                     to_octets(input.data()), input.size()));
  }

  bool finish_message() {
    int size = 0;
    return EVP_CipherFinal_ex(context_, nullptr, &size) == 1;
  }

  EVP_CIPHER_CTX* const context_ = EVP_CIPHER_CTX_new();
};

#ifdef __x86_64__

/// Returns null without AES-NI. Only its table of functions is used, so all threads share it.
IMB_MGR* get_ipsec_manager() {
  static IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
      return nullptr;
    }
    IMB_MGR* const created = alloc_mb_mgr(0);
    FLOWDISK_CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    FLOWDISK_CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return manager;
}

class IpsecAesGcm final : public AesGcm {
 public:
  IpsecAesGcm(IMB_MGR* manager, const Key& key) : manager_(manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_);
  }
  ~IpsecAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> parts,
               std::byte* output) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(manager_, &key_, &context, to_octets(nonce.data()),
                        to_octets(associated_data.data()), associated_data.size());
    for (const ByteSpan part : parts) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &context, to_octets(output),
                                to_octets(part.data()), part.size());
      output += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &context, to_octets(output), kTagBytes);
  }

  bool decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input,
               std::byte* output) override {
    gcm_context_data context;
    std::array<uint8_t, kTagBytes> tag{};
    IMB_AES128_GCM_DEC(manager_, &key_, &context, to_octets(output), to_octets(input.data()),
                       input.size() - kTagBytes, to_octets(nonce.data()),
                       to_octets(associated_data.data()), associated_data.size(), tag.data(),
                       kTagBytes);
    return CRYPTO_memcmp(tag.data(), input.last(kTagBytes).data(), kTagBytes) == 0;
  }

  void prefetch_key() const override { prefetch_object(key_); }

 private:
  IMB_MGR* const manager_;
  gcm_key_data key_;
};

#endif

}  // namespace

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key) {
#ifdef __x86_64__
  if (IMB_MGR* const manager = get_ipsec_manager()) {
    return std::make_unique<IpsecAesGcm>(manager, key);
  }
#endif
  return create_portable_aes_gcm(key);
}

std::unique_ptr<AesGcm> create_portable_aes_gcm(const AesGcm::Key& key) {
  return std::make_unique<OpensslAesGcm>(key);
}

}  // namespace flowdisk
