#include "linux/tls/cipher_provider.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>
#endif

#include <algorithm>
#include <array>
#include <string_view>

namespace flowdisk {
namespace {

#ifdef __x86_64__

constexpr size_t kKeyBytes = 16;
constexpr size_t kIvBytes = 12;
constexpr size_t kTagBytes = 16;

/// Holds the functions for this processor. The GCM functions do not change it.
const IMB_MGR& get_functions() {
  static const IMB_MGR* const functions = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    FLOWDISK_CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    FLOWDISK_CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return *functions;
}

/// One direction of a connection. Each record takes these calls, in this order: `initialize` with
/// an IV, `update` for the additional data, `update` for the text, and `finish`. Any other order
/// fails, so that an IV is never used twice.
class GcmCipher {
 public:
  ~GcmCipher() { OPENSSL_cleanse(this, sizeof(*this)); }

  template <bool IsEncrypting>
  static int initialize(GcmCipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* iv,
                        size_t iv_bytes, const OSSL_PARAM* parameters) {
    if ((key != nullptr && key_bytes != kKeyBytes) || (iv != nullptr && iv_bytes != kIvBytes)) {
      return 0;
    }
    if (key != nullptr) {
      cipher->functions_.gcm128_pre(key, &cipher->key_);
      cipher->has_key_ = true;
    }
    if (iv != nullptr) {
      std::copy_n(iv, kIvBytes, cipher->iv_.data());
    }
    cipher->state_ = iv != nullptr && cipher->has_key_ ? State::kHasIv : State::kIdle;
    cipher->is_encrypting_ = IsEncrypting;
    cipher->has_tag_ = false;
    return set_parameters(cipher, parameters);
  }

  /// Without `output`, `input` is the additional data.
  static int update(GcmCipher* cipher, uint8_t* output, size_t* output_bytes, size_t capacity,
                    const uint8_t* input, size_t input_bytes) {
    const IMB_MGR& functions = cipher->functions_;
    *output_bytes = input_bytes;
    if (output == nullptr && cipher->state_ == State::kHasIv) {
      functions.gcm128_init(&cipher->key_, &cipher->record_, cipher->iv_.data(), input,
                            input_bytes);
      cipher->state_ = State::kInRecord;
      return 1;
    }
    if (output == nullptr || cipher->state_ != State::kInRecord || capacity < input_bytes) {
      return 0;
    }
    (cipher->is_encrypting_ ? functions.gcm128_enc_update : functions.gcm128_dec_update)(
        &cipher->key_, &cipher->record_, output, input, input_bytes);
    return 1;
  }

  static int finish(GcmCipher* cipher, uint8_t* /*output*/, size_t* output_bytes,
                    size_t /*capacity*/) {
    *output_bytes = 0;
    if (std::exchange(cipher->state_, State::kIdle) != State::kInRecord) {
      return 0;
    }
    if (cipher->is_encrypting_) {
      cipher->functions_.gcm128_enc_finalize(&cipher->key_, &cipher->record_, cipher->tag_.data(),
                                             kTagBytes);
      cipher->has_tag_ = true;
      return 1;
    }
    std::array<uint8_t, kTagBytes> tag{};
    cipher->functions_.gcm128_dec_finalize(&cipher->key_, &cipher->record_, tag.data(), kTagBytes);
    return std::exchange(cipher->has_tag_, false) &&
           CRYPTO_memcmp(tag.data(), cipher->tag_.data(), kTagBytes) == 0;
  }

  static int get_parameters(GcmCipher* cipher, OSSL_PARAM* parameters) {
    for (OSSL_PARAM* entry = parameters; entry != nullptr && entry->key != nullptr; ++entry) {
      const std::string_view name = entry->key;
      const bool is_set =
          name == OSSL_CIPHER_PARAM_IVLEN ? OSSL_PARAM_set_size_t(entry, kIvBytes)
          : name == OSSL_CIPHER_PARAM_KEYLEN
              ? OSSL_PARAM_set_size_t(entry, kKeyBytes)
              : name == OSSL_CIPHER_PARAM_AEAD_TAG && cipher->is_encrypting_ && cipher->has_tag_ &&
                    OSSL_PARAM_set_octet_string(entry, cipher->tag_.data(), kTagBytes);
      if (!is_set) {
        return 0;
      }
    }
    return 1;
  }

  static int set_parameters(GcmCipher* cipher, const OSSL_PARAM* parameters) {
    for (const OSSL_PARAM* entry = parameters; entry != nullptr && entry->key != nullptr; ++entry) {
      const std::string_view name = entry->key;
      if (name == OSSL_CIPHER_PARAM_AEAD_TAG && !cipher->is_encrypting_ && entry->data != nullptr &&
          entry->data_size == kTagBytes) {
        std::memcpy(cipher->tag_.data(), entry->data, kTagBytes);
        cipher->has_tag_ = true;
      } else if (size_t iv_bytes = 0; name != OSSL_CIPHER_PARAM_AEAD_IVLEN ||
                                      !OSSL_PARAM_get_size_t(entry, &iv_bytes) ||
                                      iv_bytes != kIvBytes) {
        return 0;
      }
    }
    return 1;
  }

 private:
  enum class State : uint8_t { kIdle, kHasIv, kInRecord };

  /// The library's header aligns this type only if `LINUX` is defined.
  alignas(64) gcm_key_data key_{};
  gcm_context_data record_{};
  const IMB_MGR& functions_ = get_functions();
  std::array<uint8_t, kIvBytes> iv_{};
  /// The computed tag of an encrypted record, or the expected one of a decrypted record.
  std::array<uint8_t, kTagBytes> tag_{};
  State state_ = State::kIdle;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  constexpr std::array<std::pair<const char*, size_t>, 6> kValues{
      {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_IVLEN, kIvBytes}}};
  return std::ranges::all_of(kValues, [parameters](const auto& value) {
    OSSL_PARAM* entry = OSSL_PARAM_locate(parameters, value.first);
    return entry == nullptr || OSSL_PARAM_set_size_t(entry, value.second) == 1;
  });
}

template <typename Function>
OSSL_DISPATCH describe_function(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions{
      describe_function(
          OSSL_FUNC_CIPHER_NEWCTX, +[](void*) { return new GcmCipher; }),
      describe_function(
          OSSL_FUNC_CIPHER_FREECTX, +[](GcmCipher* cipher) { delete cipher; }),
      describe_function(OSSL_FUNC_CIPHER_ENCRYPT_INIT, GcmCipher::initialize<true>),
      describe_function(OSSL_FUNC_CIPHER_DECRYPT_INIT, GcmCipher::initialize<false>),
      describe_function(OSSL_FUNC_CIPHER_UPDATE, GcmCipher::update),
      describe_function(OSSL_FUNC_CIPHER_FINAL, GcmCipher::finish),
      describe_function(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      describe_function(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, GcmCipher::get_parameters),
      describe_function(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, GcmCipher::set_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=ipsec-mb", kFunctions.data()},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions{
      describe_function(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

/// The provider has a library context of its own, because it serves TLS 1.3 only.
SSL_CTX* allocate_context() {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* created = OSSL_LIB_CTX_new();
    FLOWDISK_CHECK(created != nullptr && OSSL_PROVIDER_load(created, "default") != nullptr &&
                   OSSL_PROVIDER_add_builtin(created, "ipsec-mb", initialize_provider) == 1 &&
                   OSSL_PROVIDER_load(created, "ipsec-mb") != nullptr);
    return created;
  }();
  return SSL_CTX_new_ex(library, "?provider=ipsec-mb", TLS_method());
}

#else

SSL_CTX* allocate_context() { return SSL_CTX_new(TLS_method()); }

#endif

}  // namespace

SslContextPointer create_link_tls_context() {
  SslContextPointer context(allocate_context());
  FLOWDISK_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  // An idle connection then holds no record buffers, which take 34 KiB.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

}  // namespace flowdisk
