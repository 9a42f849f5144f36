// A client of the C API with the caller's socket, behind a link model.
#pragma once

#include <algorithm>

#include "client/schema_file.h"
#include "support/player_network.h"
#include "tickwire/tickwire.h"

namespace tickwire::test {

class CApiPlayer {
 public:
  explicit CApiPlayer(const Schema& source) {
    const Bytes file = encode_schema_file(source);
    check(tw_schema_parse(file.data(), file.size(), &schema, nullptr) == TW_OK, "invalid schema");
    tw_client_options_init(&options, TW_API_VERSION);
    options.uses_caller_socket = 1;
  }
  CApiPlayer(const CApiPlayer&) = delete;
  CApiPlayer& operator=(const CApiPlayer&) = delete;
  ~CApiPlayer() {
    tw_client_destroy(client);
    tw_schema_destroy(schema);
  }

  void connect(const std::string& token, LinkModel& link, TimePoint now) {
    link_ = &link;
    start_time_ = now;
    tw_error error{};
    const tw_status status = tw_client_connect(schema, &options, token.c_str(), &client, &error);
    check(status == TW_OK, error.message);
  }

  void receive(TimePoint now) {
    require(tw_client_set_time(client, (now - start_time_).count()));
    while (const auto datagram = link_->poll_downlink(now)) {
      tw_address source{.port = datagram->address.port};
      std::ranges::copy(datagram->address.ip, source.ip);
      require(tw_client_handle_datagram(client, &source, datagram->bytes.data(),
                                        datagram->bytes.size()));
    }
  }

  void send(TimePoint now) {
    for (tw_datagram datagram; tw_client_poll_datagram(client, &datagram) == TW_OK;) {
      link_->push_uplink({std::to_array(datagram.destination.ip), datagram.destination.port},
                         std::as_bytes(std::span(datagram.bytes, datagram.size)), now);
    }
  }

  [[nodiscard]] tw_client_state get_state() const {
    tw_client_state state{};
    require(tw_client_get_state(client, &state));
    return state;
  }

  void require(tw_status status) const {
    check(status == TW_OK, tw_client_get_error_message(client));
  }

  tw_schema* schema = nullptr;
  tw_client_options options{};
  tw_client* client = nullptr;

 private:
  LinkModel* link_ = nullptr;
  TimePoint start_time_;
};

}  // namespace tickwire::test
