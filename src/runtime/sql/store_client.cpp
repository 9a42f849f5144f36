#include "runtime/sql/store_client.h"

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "common/error.h"
#include "runtime/sql/store_connector.h"
#include "runtime/system/fault_injector.h"
#include "store/sql_store.h"

namespace tickwire {
namespace {

// A request is not started later than this, because its sender is about to time out.
constexpr Duration kMaxQueueTime = 2500ms;

}  // namespace

class StoreClient::Implementation {
 public:
  Implementation(StoreOptions options, Observer observer, const FaultInjector* faults,
                 FileSystem* id_files)
      : options_(std::move(options)),
        observer_(std::move(observer)),
        faults_(faults),
        unwritten_id_files_(id_files) {
    for (int count = find_sqlite_path(options_.url) ? 1 : 2; count > 0; --count) {
      threads_.emplace_back([this] { run_requests(); });
    }
  }

  ~Implementation() {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    queue_changed_.notify_all();
    interrupt_.notify();
    for (std::thread& thread : threads_) {
      thread.join();
    }
  }

  void submit(StoreRequest request, Callback callback) {
    const std::scoped_lock lock(mutex_);
    queue_.push_back({std::move(request), std::move(callback), read_monotonic_clock()});
    queue_changed_.notify_one();
  }

 private:
  struct Task {
    StoreRequest request;
    Callback callback;
    TimePoint submit_time;

    [[nodiscard]] bool has_expired() const {
      return read_monotonic_clock() > submit_time + kMaxQueueTime;
    }
  };

  std::optional<Task> wait_for_task() {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) {
      return std::nullopt;
    }
    Task task = std::move(queue_.front());
    queue_.pop_front();
    return task;
  }

  void run_requests() {
    set_thread_name("store");
    StoreConnector connector(options_, interrupt_.get_descriptor());
    Status last_status;
    while (const std::optional<Task> task = wait_for_task()) {
      Result<StoreResponse> response = make_error(
          StatusCode::kUnavailable, "a request waited over {} ms for a connection to the store{}{}",
          kMaxQueueTime / 1ms, last_status.is_ok() ? "" : ": ", last_status.get_message());
      if (!task->has_expired()) {
        response = execute_task(connector, *task);
        last_status = get_outage_status(response);
      }
      if (is_stopping_) {
        return;
      }
      if (observer_) {
        observer_(get_outage_status(response), read_monotonic_clock() - task->submit_time);
      }
      task->callback(std::move(response));
    }
  }

  static Status get_outage_status(const Result<StoreResponse>& response) {
    const Status& status = response.get_status();
    return status.get_code() == StatusCode::kUnavailable ? status : Status();
  }

  Result<StoreResponse> execute_task(StoreConnector& connector, const Task& task) {
    const auto execute_once = [&]() -> Result<StoreResponse> {
      const Result<SqlConnection*> connection = connector.connect();
      TICKWIRE_RETURN_IF_ERROR(connection);
      StoreIdentity identity{options_.cluster_name, store_id_};
      Result<StoreResponse> response = execute_sql_request(**connection, identity, task.request);
      if (identity.store_id != 0) {
        bind_to_store(identity.store_id);
      }
      return response;
    };
    if (const NodeConditions faults = load_faults(faults_);
        faults.blocks_store || faults.blocks_cluster_output) {
      return Status(StatusCode::kUnavailable, "an injected fault dropped the store's request");
    }
    // The server may have closed an idle connection.
    const bool was_connected = connector.is_connected();
    Result<StoreResponse> response = execute_once();
    if (was_connected && !connector.is_connected() && !task.has_expired() && !is_stopping_) {
      response = execute_once();
    }
    if (load_faults(faults_).blocks_cluster_input) {
      return Status(StatusCode::kUnavailable, "an injected fault dropped the store's response");
    }
    return response;
  }

  // A full disk delays only the file. A stalled one blocks one of the threads.
  void bind_to_store(StoreId store_id) {
    StoreId unset_id = 0;
    store_id_.compare_exchange_strong(unset_id, store_id);
    if (FileSystem* const files = unwritten_id_files_.exchange(nullptr);
        files != nullptr && !write_store_id_file(*files, store_id_).is_ok()) {
      unwritten_id_files_ = files;
    }
  }

  const StoreOptions options_;
  const Observer observer_;
  const FaultInjector* const faults_;
  std::atomic<FileSystem*> unwritten_id_files_;
  std::atomic<StoreId> store_id_ = options_.store_id;
  WakeupEvent interrupt_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Task> queue_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

StoreClient::StoreClient(StoreOptions options, Observer observer, const FaultInjector* faults,
                         FileSystem* id_files)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(observer),
                                                       faults, id_files)) {}

StoreClient::~StoreClient() = default;

void StoreClient::submit(StoreRequest request, Callback callback) {
  implementation_->submit(std::move(request), std::move(callback));
}

Result<StoreResponse> StoreClient::execute(StoreRequest request) {
  const auto promise = std::make_shared<std::promise<Result<StoreResponse>>>();
  std::future<Result<StoreResponse>> future = promise->get_future();
  submit(std::move(request),
         [promise](Result<StoreResponse> response) { promise->set_value(std::move(response)); });
  return future.get();
}

Result<StoreResponse> execute_store_request(const StoreOptions& options, StoreRequest request) {
  return StoreClient(options).execute(std::move(request));
}

Status initialize_store(const StoreOptions& options) {
  StoreConnector connector(options);
  const Result<SqlConnection*> connection = connector.connect();
  TICKWIRE_RETURN_IF_ERROR(connection);
  return initialize_schema(**connection, options);
}

}  // namespace tickwire
