// Times calls and summarizes the samples.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numeric>
#include <vector>

namespace tickwire {

class Series {
 public:
  void add(double value) { values_.push_back(value); }
  [[nodiscard]] bool is_empty() const { return values_.empty(); }

  // Both round to one decimal.
  [[nodiscard]] double compute_mean(double factor = 1) const {
    const double sum = std::accumulate(values_.begin(), values_.end(), 0.0);
    return std::round(sum * factor / static_cast<double>(values_.size()) * 10) / 10;
  }
  [[nodiscard]] double compute_percentile(std::size_t percent) {
    std::ranges::sort(values_);
    return std::round(values_[(values_.size() - 1) * percent / 100] * 10) / 10;
  }

 private:
  std::vector<double> values_;
};

template <class Function>
double time_microseconds(Function function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start)
      .count();
}

}  // namespace tickwire
