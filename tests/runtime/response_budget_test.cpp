#include "runtime/http/response_budget.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

TEST(ResponseBudgetTest, LargeReadsAreRefusedUntilEarlierResponsesAreWritten) {
  const ResponseBudget budget;
  std::vector<std::shared_ptr<void>> reservations;
  const auto get_code = [&](ControlResponse response) {
    reservations.push_back(budget.reserve_bytes(response));
    return response.status.get_code();
  };
  const MatchResult result{.result = std::string(kMaxUnwrittenResponseBytes / 8, 'x')};
  const ControlResponse page{.body = CompletionPage{.completions = {{{}, result}}}};
  for (int count = 0; count < 8; ++count) {
    EXPECT_EQ(get_code(page), StatusCode::kOk);
  }
  EXPECT_EQ(get_code(page), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_code({.body = CompletionPage()}), StatusCode::kOk);
  EXPECT_EQ(get_code({.body = result}), StatusCode::kOk);
  reservations.front().reset();
  EXPECT_EQ(get_code(page), StatusCode::kOk);
}

}  // namespace
}  // namespace tickwire
