// The parts of Mbed TLS that the self-contained client contains.
#pragma once

#define MBEDTLS_AES_C
#define MBEDTLS_AESNI_C
#define MBEDTLS_BASE64_C
#define MBEDTLS_CIPHER_C
#define MBEDTLS_ENTROPY_C
#define MBEDTLS_GCM_C
#define MBEDTLS_HAVE_ASM
#define MBEDTLS_MD_C
#define MBEDTLS_SHA256_C
// Tables that are computed at first use would need a lock.
#define MBEDTLS_AES_ROM_TABLES
#ifdef __wasm__
#define MBEDTLS_ENTROPY_HARDWARE_ALT  // See src/c_api/javascript_glue.cpp.
#define MBEDTLS_NO_PLATFORM_ENTROPY
#endif
