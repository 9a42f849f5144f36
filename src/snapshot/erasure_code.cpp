#include "snapshot/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "common/byte_stream.h"
#include "tickwire/status.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxDimension = 128;

// Rows and columns map to disjoint field elements, so every square submatrix is invertible.
unsigned char get_coefficient(std::size_t row, std::size_t column) {
  return gf_inv(static_cast<unsigned char>((kMaxDimension + row) ^ column));
}

// Computes `output += coefficient * input`.
void multiply_and_add(unsigned char coefficient, ByteSpan input, std::span<std::byte> output) {
  std::array<unsigned char, 32> table;
  ec_init_tables(1, 1, &coefficient, table.data());
  // ISA-L does not write to the input, but does not declare it const.
  auto* source = const_cast<unsigned char*>(to_unsigned(input.data()));
  auto* destination = to_unsigned(output.data());
  ec_encode_data_update(static_cast<int>(input.size()), 1, 1, 0, table.data(), source,
                        &destination);
}

}  // namespace

void accumulate_parity(std::size_t row, std::size_t column, ByteSpan data,
                       std::span<std::byte> parity) {
  multiply_and_add(get_coefficient(row, column), data, parity);
}

void solve_erasures(std::span<const IndexedShard> syndromes,
                    std::span<const IndexedShard> missing) {
  const std::size_t count = missing.size();
  check(syndromes.size() == count && count <= kMaxDimension, "the shard counts are out of range");
  std::array<unsigned char, kMaxDimension * kMaxDimension> matrix;
  std::array<unsigned char, kMaxDimension * kMaxDimension> inverse;
  for (std::size_t row = 0; row < count; ++row) {
    for (std::size_t column = 0; column < count; ++column) {
      matrix[row * count + column] = get_coefficient(syndromes[row].index, missing[column].index);
    }
  }
  check(gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) == 0,
        "a Cauchy matrix must be invertible");
  for (std::size_t row = 0; row < count; ++row) {
    for (std::size_t column = 0; column < count; ++column) {
      multiply_and_add(inverse[row * count + column], syndromes[column].bytes, missing[row].bytes);
    }
  }
}

}  // namespace tickwire
