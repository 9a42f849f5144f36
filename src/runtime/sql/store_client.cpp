#include "runtime/sql/store_client.h"

#include <algorithm>
#include <condition_variable>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "common/error.h"
#include "runtime/sql/store_connector.h"
#include "runtime/system/fault_injector.h"
#include "store/sql_store.h"

namespace tickwire {
namespace {

// A node has only a few of these at a time, whereas a backend can fill the queue with the others.
bool is_node_request(const StoreRequest& request) {
  return std::holds_alternative<StoreHeartbeat>(request) ||
         std::holds_alternative<StoreDeregisterNode>(request) ||
         std::holds_alternative<StoreListNodes>(request) ||
         std::holds_alternative<StoreReportMatches>(request) ||
         std::holds_alternative<StoreUploadCopies>(request) ||
         std::holds_alternative<StoreFinishReconciliation>(request);
}

// Each of these follows the lookup of its match. If it expired behind the lookups of other
// operations, its own would be repeated, and an overloaded node would run little but lookups.
bool is_continuation(const StoreRequest& request) {
  return std::holds_alternative<StoreReadEvents>(request) ||
         std::holds_alternative<StoreRecordRead>(request) ||
         std::holds_alternative<StoreAcknowledge>(request);
}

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
    threads_.emplace_back([this] { expire_requests(); });
  }

  ~Implementation() {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    queue_changed_.notify_all();
    deadline_changed_.notify_all();
    interrupt_.notify();
    for (std::thread& thread : threads_) {
      thread.join();
    }
  }

  void submit(StoreRequest request, Callback callback, Duration max_queue_time) {
    const std::scoped_lock lock(mutex_);
    if (max_queue_time == 0s) {
      if (queue_.size() >= idle_thread_count_) {
        return;
      }
      max_queue_time = kMaxStoreQueueTime;
    }
    const TimePoint now = read_monotonic_clock();
    queue_.push_back({std::move(request), std::move(callback), now, now + max_queue_time});
    queue_changed_.notify_one();
    if (queue_.back().start_deadline < next_deadline_) {
      next_deadline_ = queue_.back().start_deadline;
      deadline_changed_.notify_one();
    }
  }

 private:
  static constexpr Duration kExpiryInterval = 20ms;  // Bounds the cost of scanning a long queue.

  struct Task {
    StoreRequest request;
    Callback callback;
    TimePoint submit_time;
    TimePoint start_deadline;
  };

  // On its own thread, because the others can be blocked by a slow link or a stalled disk.
  void expire_requests() {
    set_thread_name("store-queue");
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      const TimePoint now = read_monotonic_clock();
      if (now < next_deadline_) {
        deadline_changed_.wait_for(lock, std::min<Duration>(next_deadline_ - now, 1h));
        continue;
      }
      std::list<Task> expired_tasks;
      next_deadline_ = kNever;
      for (auto task = queue_.begin(); task != queue_.end();) {
        if (task->start_deadline <= now) {
          expired_tasks.splice(expired_tasks.end(), queue_, task++);
        } else {
          next_deadline_ =
              std::min(next_deadline_, std::max(task++->start_deadline, now + kExpiryInterval));
        }
      }
      const Status last_status = last_status_;
      lock.unlock();
      for (const Task& task : expired_tasks) {
        finish_task(task,
                    make_error(StatusCode::kUnavailable,
                               "a request waited over {} ms for a connection to the store{}{}",
                               (task.start_deadline - task.submit_time) / 1ms,
                               last_status.is_ok() ? "" : ": ", last_status.get_message()));
      }
      lock.lock();
    }
  }

  std::optional<Task> wait_for_task() {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    queue_changed_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) {
      return std::nullopt;
    }
    // A request of the node skips the queue, but takes at most one connection and every second
    // turn in that way. So neither kind starves the other.
    auto position = !was_node_request_ && node_request_count_ == 0
                        ? std::ranges::find_if(queue_, is_node_request, &Task::request)
                        : queue_.end();
    if (position == queue_.end()) {
      position = std::ranges::find_if(queue_, is_continuation, &Task::request);
    }
    position = position == queue_.end() ? queue_.begin() : position;
    Task task = std::move(*position);
    queue_.erase(position);
    was_node_request_ = is_node_request(task.request);
    node_request_count_ += was_node_request_ ? 1 : 0;
    return task;
  }

  void run_requests() {
    set_thread_name("store");
    StoreConnector connector(options_, interrupt_.get_descriptor(),
                             [this](SqlConnection& connection) {
                               SqlTransaction transaction(connection);
                               read_cluster_row(transaction, {options_.cluster_name, store_id_});
                               return transaction.get_status();
                             });
    while (const std::optional<Task> task = wait_for_task()) {
      Result<StoreResponse> response = execute_task(connector, *task);
      {
        const std::scoped_lock lock(mutex_);
        last_status_ = get_outage_status(response);
        node_request_count_ -= is_node_request(task->request) ? 1 : 0;
      }
      finish_task(*task, std::move(response));
    }
  }

  void finish_task(const Task& task, Result<StoreResponse> response) {
    if (is_stopping_) {
      return;
    }
    if (observer_) {
      observer_(get_outage_status(response), read_monotonic_clock() - task.submit_time);
    }
    task.callback(std::move(response));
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
    if (was_connected && !connector.is_connected() &&
        read_monotonic_clock() < task.start_deadline && !is_stopping_) {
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
  std::condition_variable deadline_changed_;
  std::list<Task> queue_;
  std::size_t idle_thread_count_ = 0;
  std::size_t node_request_count_ = 0;  // In progress.
  bool was_node_request_ = false;       // The task that has started last.
  TimePoint next_deadline_ = kNever;    // At which `expire_requests` scans `queue_`.
  Status last_status_;                  // Of the last request that has run.
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

StoreClient::StoreClient(StoreOptions options, Observer observer, const FaultInjector* faults,
                         FileSystem* id_files)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(observer),
                                                       faults, id_files)) {}

StoreClient::~StoreClient() = default;

void StoreClient::submit(StoreRequest request, Callback callback, Duration max_queue_time) {
  implementation_->submit(std::move(request), std::move(callback), max_queue_time);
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
