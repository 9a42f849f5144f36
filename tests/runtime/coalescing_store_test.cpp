#include "runtime/coalescing_store.h"

#include <gmock/gmock.h>

#include <deque>

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ScriptedStore final : public StoreService {
 public:
  explicit ScriptedStore(std::deque<Callback>& callbacks) : callbacks_(callbacks) {}
  ~ScriptedStore() override {
    for (const Callback& callback : callbacks_) {
      callback({});
    }
  }

  void submit(StoreRequest /*request*/, Callback callback) override {
    callbacks_.push_back(std::move(callback));
  }

 private:
  std::deque<Callback>& callbacks_;
};

class CoalescingStoreTest : public testing::Test {
 protected:
  void submit(char caller, const StoreRequest& request) {
    store->submit(request, [this, caller](const StoreResponse& response) {
      revisions.emplace(caller, response.is_answered ? response.entries.at(0).revision : 0);
    });
  }

  void answer_oldest(Revision revision) {
    const StoreService::Callback callback = std::move(in_flight.front());
    in_flight.pop_front();
    callback({true, {{.revision = revision}}});
  }

  std::multimap<char, Revision> revisions;
  std::deque<StoreService::Callback> in_flight;
  std::optional<CoalescingStore> store{std::make_unique<ScriptedStore>(in_flight)};
};

TEST_F(CoalescingStoreTest, RepeatedRequestsShareOneThatStartsAfterTheirCalls) {
  for (const char caller : {'a', 'b', 'c'}) {
    submit(caller, {.key = "k"});
  }
  ASSERT_EQ(in_flight.size(), 1);
  answer_oldest(1);
  ASSERT_EQ(in_flight.size(), 1);
  answer_oldest(2);

  EXPECT_THAT(revisions, ElementsAre(Pair('a', 1), Pair('b', 2), Pair('c', 2)));
  EXPECT_TRUE(in_flight.empty());
  submit('d', {.key = "k"});
  EXPECT_EQ(in_flight.size(), 1);
}

TEST_F(CoalescingStoreTest, DifferentRequestsDoNotWaitForEachOther) {
  submit('a', {StoreRequest::Kind::kCompareAndSwap, "k", "x", 1});
  submit('b', {StoreRequest::Kind::kCompareAndSwap, "k", "y", 1});
  submit('c', {StoreRequest::Kind::kCompareAndSwap, "k", "y", 2});

  EXPECT_EQ(in_flight.size(), 3);
}

TEST_F(CoalescingStoreTest, DestructorAnswersTheWaitingRequests) {
  submit('a', {.key = "k"});
  submit('b', {.key = "k"});
  store.reset();

  EXPECT_THAT(revisions, ElementsAre(Pair('a', 0), Pair('b', 0)));
}

}  // namespace
}  // namespace tickwire
