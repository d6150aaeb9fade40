#include "protocol/parse_budget.h"

#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "protocol/control.pb.h"
#include "protocol/frame.h"

namespace flowdisk {
namespace {

bool parse_text(const std::string& body, google::protobuf::Message& message) {
  return parse_within_budget(std::as_bytes(std::span(body)), message);
}

/// Returns a message whose field `number` has `element` repeated to nearly the limit of a frame.
std::string fill_field(int number, const std::string& element) {
  std::string content;
  while (content.size() < kMaxFrameBodyBytes - 32) {
    content += element;
  }
  pb::Heartbeat wrapper;
  wrapper.GetReflection()->MutableUnknownFields(&wrapper)->AddLengthDelimited(number, content);
  return wrapper.SerializeAsString();
}

TEST(ParseBudget, RefusesMillionsOfSmallElementsBeforeItAllocatesThem) {
  using namespace std::string_literals;
  // An empty draw, an unknown number, an unknown string, a known field with another wire type, and
  // an unknown group.
  for (const std::string& element : {"\x0a\0"s, "\x78\0"s, "\x7a\0"s, "\x08\0"s, "\x7b\x7c"s}) {
    pb::ClientMessage message;
    EXPECT_FALSE(parse_text(fill_field(pb::ClientMessage::kLedgerFieldNumber, element), message));
    EXPECT_FALSE(message.has_ledger());
  }
  pb::ClientMessage message;
  const std::string packed_ids = "\x0a\x7f" + std::string(127, '\1');
  EXPECT_FALSE(
      parse_text(fill_field(pb::ClientMessage::kResendNoticeFieldNumber, packed_ids), message));
}

TEST(ParseBudget, AcceptsAnInventoryThatFillsAFrame) {
  pb::Attachment attachment;
  attachment.set_disk(1);
  attachment.set_name("volume-0b1f6c52-6f0e-4a8e-9d0a-3c5d1c7e9f11");
  attachment.set_token(std::string(32, 't'));
  attachment.set_event_token(std::string(32, 'e'));
  attachment.set_size_bytes(kGiB);
  attachment.mutable_policy()->set_reservation(2000);
  pb::ControlMessage sent;
  for (size_t size = 16; size + attachment.ByteSizeLong() + 3 < kMaxFrameBodyBytes;
       size += attachment.ByteSizeLong() + 3) {
    *sent.mutable_inventory()->add_attachments() = attachment;
  }
  pb::ControlMessage received;
  ASSERT_TRUE(parse_text(sent.SerializeAsString(), received));
  EXPECT_EQ(received.inventory().attachments_size(), sent.inventory().attachments_size());
}

}  // namespace
}  // namespace flowdisk
