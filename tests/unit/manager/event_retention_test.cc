#include "manager/catalog/event_retention.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::ElementsAre;

TEST(EventRetention, DisplacesTheOldestEventOfTheSubjectWithTheMost) {
  EventRetention retention(5);
  uint64_t sequence = 0;
  for (const char* subject : {"quiet", "a", "b", "b", "b"}) {
    EXPECT_THAT(retention.make_room(1), ElementsAre());
    retention.add_event(subject, ++sequence);
  }
  EXPECT_THAT(retention.make_room(4), ElementsAre(3, 4, 1, 2));
}

}  // namespace
}  // namespace flowdisk
