#include "sim/runtime/file.h"

#include <utility>

#include "base/lifetime.h"

namespace flowdisk::sim {
namespace {

class FileHandle final : public StateFile {
 public:
  FileHandle(SimFile& file, SimProcess& process) : file_(file), process_(process) {}

  Result<std::string> load() override {
    if (file_.is_unreadable) {
      return make_error(ErrorCode::kIo, "simulated read error");
    }
    return file_.contents;
  }

  void save(std::string contents, CompletionCallback on_done) override {
    FLOWDISK_CHECK(!is_saving_);
    is_saving_ = true;
    const bool fails = file_.is_unwritable;
    Random& random = process_.get_simulation().get_random();
    const Duration latency = random.generate_duration(file_.save_latency);
    if (!fails || random.generate_bool(file_.failed_save_effect_probability)) {
      process_.schedule_after(latency / 2,
                              lifetime_.guard([this, contents = std::move(contents)]() mutable {
                                file_.contents = std::move(contents);
                              }));
    }
    process_.schedule_after(
        latency, lifetime_.guard([this, fails, on_done = std::move(on_done)]() mutable {
          is_saving_ = false;
          on_done(fails ? make_error(ErrorCode::kIo, "simulated write error") : Result<>{});
        }));
  }

 private:
  SimFile& file_;
  SimProcess& process_;
  bool is_saving_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<StateFile> SimFile::open(SimProcess& process) {
  return std::make_unique<FileHandle>(*this, process);
}

}  // namespace flowdisk::sim
