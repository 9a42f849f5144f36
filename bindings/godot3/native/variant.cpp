#include "variant.h"

#include <algorithm>
#include <stdexcept>

#include "tickwire/tickwire.h"

namespace tickwire::godot {
namespace {

// Indices of the functions in godot_gdnative_core_api_struct. Debian has no package of Godot's
// headers, and this part of the ABI is frozen.
enum class Function {
  kBytesNew = 155,
  kBytesResize = 164,
  kBytesRead = 165,
  kBytesWrite = 166,
  kBytesSize = 169,
  kBytesDestroy = 170,
  kReadAccessPointer = 268,
  kReadAccessDestroy = 270,
  kWriteAccessPointer = 296,
  kWriteAccessDestroy = 298,
  kArrayNew = 323,
  kArrayGet = 333,
  kArrayAppend = 336,
  kArraySize = 356,
  kArrayDestroy = 361,
  kVariantGetType = 507,
  kVariantNewCopy = 508,
  kVariantNewNil = 509,
  kVariantNewInt = 512,
  kVariantNewReal = 513,
  kVariantNewString = 514,
  kVariantNewArray = 529,
  kVariantNewBytes = 530,
  kVariantAsInt = 539,
  kVariantAsReal = 540,
  kVariantAsString = 541,
  kVariantAsArray = 556,
  kVariantAsBytes = 557,
  kVariantCall = 564,
  kVariantDestroy = 570,
  kUtf8GetData = 572,
  kUtf8Destroy = 573,
  kStringToUtf8 = 678,
  kStringFromUtf8 = 681,
  kStringDestroy = 721,
  kPrintError = 741,
};
using enum Function;

enum class Type { kBool = 1, kInt = 2, kReal = 3, kString = 4, kArray = 19, kBytes = 20 };

struct CoreApi {
  std::array<unsigned, 3> type_and_version;
  const void* next;
  unsigned extension_count;
  const void* extensions;
  std::array<void (*)(), static_cast<std::size_t>(kPrintError) + 1> functions;
};

// The start of godot_gdnative_init_options.
struct InitOptions {
  bool is_in_editor;
  std::array<std::uint64_t, 3> hashes;
  std::array<void*, 3> unused_pointers;
  const CoreApi* api;
};

const CoreApi* core_api = nullptr;

template <class Result = void, class... Arguments>
Result call_api(Function function, Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(
      core_api->functions[static_cast<std::size_t>(function)])(arguments...);
}

// A string or an array that `kDestroy` frees.
template <Function kDestroy>
struct Owned {
  explicit Owned(RawHandle handle = {}) : raw(handle) {}
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { call_api(kDestroy, &raw); }

  RawHandle raw;
};

void require_type(const RawVariant& variant, Type first, Type last, const std::string& name) {
  if (const auto type = call_api<Type>(kVariantGetType, &variant); type < first || type > last) {
    throw std::invalid_argument("must be " + name);
  }
}

}  // namespace

Variant::Variant() { call_api(kVariantNewNil, &raw_); }
Variant::Variant(std::int64_t value) { call_api(kVariantNewInt, &raw_, value); }
Variant::Variant(double value) { call_api(kVariantNewReal, &raw_, value); }
Variant::Variant(const Variant& other) { call_api(kVariantNewCopy, &raw_, &other.raw_); }
Variant::~Variant() { call_api(kVariantDestroy, &raw_); }

Variant::Variant(const char* text) {
  const Owned<kStringDestroy> string(call_api<RawHandle>(kStringFromUtf8, text));
  call_api(kVariantNewString, &raw_, &string.raw);
}

Variant::Variant(const Bytes& bytes) {
  Owned<kBytesDestroy> array;
  call_api(kBytesNew, &array.raw);
  call_api(kBytesResize, &array.raw, static_cast<int>(bytes.size()));
  void* const access = call_api<void*>(kBytesWrite, &array.raw);
  std::ranges::copy(bytes, call_api<std::uint8_t*>(kWriteAccessPointer, access));
  call_api(kWriteAccessDestroy, access);
  call_api(kVariantNewBytes, &raw_, &array.raw);
}

Variant::Variant(const std::vector<Variant>& elements) {
  Owned<kArrayDestroy> array;
  call_api(kArrayNew, &array.raw);
  for (const Variant& element : elements) {
    call_api(kArrayAppend, &array.raw, &element.raw_);
  }
  call_api(kVariantNewArray, &raw_, &array.raw);
}

std::int64_t Variant::to_int() const {
  require_type(raw_, Type::kBool, Type::kInt, "an int");
  return call_api<std::int64_t>(kVariantAsInt, &raw_);
}

double Variant::to_real() const {
  require_type(raw_, Type::kBool, Type::kReal, "a number");
  return call_api<double>(kVariantAsReal, &raw_);
}

std::string Variant::to_string() const {
  require_type(raw_, Type::kString, Type::kString, "a String");
  const Owned<kStringDestroy> string(call_api<RawHandle>(kVariantAsString, &raw_));
  const Owned<kUtf8Destroy> text(call_api<RawHandle>(kStringToUtf8, &string.raw));
  return call_api<const char*>(kUtf8GetData, &text.raw);
}

Bytes Variant::to_bytes() const {
  require_type(raw_, Type::kBytes, Type::kBytes, "a PoolByteArray");
  const Owned<kBytesDestroy> array(call_api<RawHandle>(kVariantAsBytes, &raw_));
  Bytes bytes(call_api<int>(kBytesSize, &array.raw));
  void* const access = call_api<void*>(kBytesRead, &array.raw);
  std::copy_n(call_api<const std::uint8_t*>(kReadAccessPointer, access), bytes.size(),
              bytes.begin());
  call_api(kReadAccessDestroy, access);
  return bytes;
}

std::vector<Variant> Variant::to_array() const {
  require_type(raw_, Type::kArray, Type::kArray, "an Array");
  return list_elements(Owned<kArrayDestroy>(call_api<RawHandle>(kVariantAsArray, &raw_)).raw);
}

bool Variant::call_method(const char* name, const std::vector<Variant>& arguments) const {
  const Owned<kStringDestroy> method(call_api<RawHandle>(kStringFromUtf8, name));
  std::vector<const RawVariant*> pointers(arguments.size());
  std::ranges::transform(arguments, pointers.begin(),
                         [](const Variant& argument) { return &argument.raw_; });
  std::array<int, 3> error{};
  const Variant result(call_api<RawVariant>(kVariantCall, &raw_, &method.raw, pointers.data(),
                                            static_cast<int>(pointers.size()), error.data()));
  return error[0] == 0;
}

RawVariant Variant::release() {
  const RawVariant raw = raw_;
  call_api(kVariantNewNil, &raw_);
  return raw;
}

std::vector<Variant> list_elements(const RawHandle& array) {
  const int size = call_api<int>(kArraySize, &array);
  std::vector<Variant> elements;
  elements.reserve(size);
  for (int index = 0; index < size; ++index) {
    elements.emplace_back(call_api<RawVariant>(kArrayGet, &array, index));
  }
  return elements;
}

void print_error(const char* function_name, const char* message) {
  call_api(kPrintError, message, function_name, "addons/tickwire", 0);
}

extern "C" TW_API void godot_gdnative_init(const void* options) {
  core_api = static_cast<const InitOptions*>(options)->api;
}

extern "C" TW_API void godot_gdnative_terminate(const void* /*options*/) {}

}  // namespace tickwire::godot
