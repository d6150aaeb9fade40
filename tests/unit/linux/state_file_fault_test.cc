#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "linux/files/state_file.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

class StateFileFault : public LoopFixture {
 protected:
  StateFileFault() {
    std::filesystem::create_directory(get_path("run"));
    EXPECT_EQ(reopen_and_load(), "");
    EXPECT_TRUE(save_contents("saved"));
  }

  Result<std::string> reopen_and_load() {
    file.reset();
    file = open_state_file(*loop, get_path("state"), get_path("run")).value();
    return file->load();
  }

  Result<> save_contents(const std::string& contents) {
    return await_result([&](auto done) { file->save(contents, done); });
  }

  std::unique_ptr<StateFile> file;
};

TEST_F(StateFileFault, NextProcessLoadsTheContentsOfAFailedSave) {
  std::filesystem::create_directory(get_path("state.new"));
  for (const std::string contents : {"first", "second"}) {
    EXPECT_FALSE(save_contents(contents));
    EXPECT_EQ(reopen_and_load(), contents);
  }
  std::filesystem::remove(get_path("state.new"));
  EXPECT_TRUE(save_contents("saved"));
  EXPECT_TRUE(std::filesystem::is_empty(get_path("run")));
  EXPECT_EQ(reopen_and_load(), "saved");
}

TEST_F(StateFileFault, LaterSaveOfAnEarlierReleaseOverridesAFailedSave) {
  std::filesystem::create_directory(get_path("state.new"));
  EXPECT_FALSE(save_contents("unsaved"));
  std::ofstream(get_path("state")) << "newer";
  EXPECT_EQ(reopen_and_load(), "newer");
}

// The opening of a FIFO blocks like a file system that hangs.
TEST_F(StateFileFault, HangingLoadFailsAndDoesNotBlockTheDestructor) {
  std::filesystem::remove(get_path("state"));
  ASSERT_EQ(mkfifo(get_path("state").c_str(), 0600), 0);
  EXPECT_THAT(reopen_and_load().error().message, HasSubstr("has taken over"));
}

TEST_F(StateFileFault, HangingSaveFailsAndDoesNotBlockTheDestructor) {
  ASSERT_EQ(mkfifo(get_path("state.new").c_str(), 0600), 0);
  EXPECT_THAT(save_contents("first").error().message, HasSubstr("has taken over"));
  EXPECT_FALSE(save_contents("second"));
  EXPECT_TRUE(file->has_fallback_copy());
  file.reset();
  EXPECT_EQ(open_state_file(*loop, get_path("state")).error().code, ErrorCode::kConflict);
}

}  // namespace
}  // namespace flowdisk
