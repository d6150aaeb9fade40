// The oracle of these tests: a file that `open_image` accepts has the contents that were exported.
#include "backup/image_chain.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "backup/image_file.h"
#include "backup/range_copy.h"
#include "config/subprocess.h"
#include "simulation/open_bug.h"

namespace flowdisk::backup {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr uint64_t kClusterBytes = 4 * kKiB;
constexpr uint64_t kImageBytes = 4 * kClusterBytes;

class ImageChain : public testing::Test {
 protected:
  ImageChain() { create_directories(directory_); }
  ~ImageChain() override { remove_all(directory_); }

  /// Exports snapshot `id`, which differs from `backing_path` by `letter` in cluster `index`.
  Path export_cluster(const Path& name, int id, size_t index, char letter,
                      const Path& backing_path = {}) {
    const Path path = directory_ / name;
    create_directories(path.parent_path());
    const NewImageFile file(path);
    ImageLabel label{std::to_string(id), "", "db@" + std::to_string(id)};
    if (!backing_path.empty()) {
      label.base_id = file.inspect_backing_file(backing_path).label->snapshot_id;
    }
    Qcow2Writer writer = file.create_image(kImageBytes, kClusterBytes, backing_path);
    writer.write_data(index * kClusterBytes, std::vector<char>(kClusterBytes, letter));
    file.publish_file(label, writer.finish_file());
    return path;
  }

  /// Returns the contents, or "refused: " and the error.
  static std::string read_image(const Path& path, ChainUse use = ChainUse::kImport,
                                const std::string& format = "qcow2") {
    try {
      const NbdImage image = open_image(path, format, use);
      RangeList ranges(image.get_size(), kSectorBytes);
      ranges.add_range({0, image.get_size()});
      std::string contents;
      read_ranges(image, ranges, [&](uint64_t, std::span<const char> data) {
        contents.append(data.begin(), data.end());
      });
      return contents;
    } catch (const Failure& failure) {
      return std::string("refused: ") + failure.what();
    }
  }

  /// Each letter stands for a cluster, and '0' for one of zeros.
  static std::string expand_clusters(std::string_view letters) {
    std::string contents;
    for (const char letter : letters) {
      contents.append(kClusterBytes, letter == '0' ? '\0' : letter);
    }
    return contents;
  }

  void run_shell(const std::string& command) const {
    run_program({"sh", "-c", "cd \"$0\" && " + command, directory_}, command);
  }

  static auto match_failure(const char* text) {
    return testing::ThrowsMessage<Failure>(HasSubstr(text));
  }

  const Path directory_ = Path(testing::TempDir()) / ("chain-" + std::to_string(getpid()));
};

class ChangedExport : public ImageChain, public testing::WithParamInterface<const char*> {};

TEST_P(ChangedExport, IsRefusedAsABackingFile) {
  const Path sun = export_cluster("sun", 1, 0, 's');
  const Path mon = export_cluster("mon", 2, 1, 'm', sun);
  export_cluster("tue", 3, 2, 't', sun);
  ASSERT_EQ(read_image(mon), expand_clusters("sm00"));
  run_shell(GetParam());
  EXPECT_THAT(read_image(mon), HasSubstr("import it with --trust-chain"));
  EXPECT_THAT([&] { export_cluster("wed", 4, 3, 'w', mon); },
              match_failure("export without --backing"));
  EXPECT_EQ(read_image(mon, ChainUse::kTrustedImport).size(), kImageBytes);
}

INSTANTIATE_TEST_SUITE_P(
    Changes, ChangedExport,
    testing::Values("qemu-img commit tue", "qemu-io -c write\\ 0\\ 512 sun",
                    "qemu-io -c write\\ -z\\ 0\\ 4k sun", "qemu-img resize --shrink sun 512",
                    "qemu-img snapshot -c internal sun", "! qemu-io -c sigraise\\ 9 sun",
                    "qemu-img rebase -u -b '' mon", "qemu-img rebase -u -F raw -b sun mon",
                    "qemu-img rebase -u -F qcow2 -b tue mon"));

TEST_F(ImageChain, MovedBackingFileAndUnusedWriteAccessChangeNothing) {
  const Path mon = export_cluster("mon", 2, 1, 'm', export_cluster("sun", 1, 0, 's'));
  run_shell("mv sun moved && qemu-img rebase -u -F qcow2 -b moved mon && qemu-io -c flush moved");
  EXPECT_EQ(read_image(export_cluster("tue", 3, 2, 't', mon)), expand_clusters("smt0"));
}

TEST_F(ImageChain, ExportOfTheFirstReleaseWithSnapshotsIsABase) {
  run_shell(
      "qemu-img create -f qcow2 sun 16k && qemu-io -c 'write -P 115 0 4k' sun && "
      "qemu-img bitmap --add --disable -g 1G sun flowdisk-1:1::db@1");
  EXPECT_EQ(read_image(export_cluster("mon", 2, 1, 'm', directory_ / "sun")),
            expand_clusters("sm00"));
}

TEST_F(ImageChain, ChangeOfAnExportWithoutAChecksumIsRefused) {
  run_shell(
      "qemu-img create -f qcow2 sun 16k && qemu-img bitmap --add --disable sun flowdisk-1:1::db@1");
  const Path mon = export_cluster("mon", 2, 1, 'm', directory_ / "sun");
  run_shell("qemu-io -c 'write 0 4k' sun");
  sim::expect_unless_open_bug("BACKUP-2", read_image(mon).starts_with("refused"),
                              testing::IsTrue());
}

TEST_F(ImageChain, FlippedBitInAnyClusterOfAnExportGivesNoOtherContents) {
  const Path sun = export_cluster("sun", 1, 0, 's');
  const Path mon = export_cluster("mon", 2, 1, 'm', sun);
  ASSERT_EQ(read_image(mon), expand_clusters("sm00"));
  const std::string original = read_file(sun);
  for (size_t offset = 6; offset < original.size(); offset += kClusterBytes) {
    std::string damaged = original;
    damaged[offset] ^= 0x10;
    std::ofstream(sun) << damaged;
    EXPECT_THAT(read_image(mon), testing::AnyOf(StartsWith("refused"), expand_clusters("sm00")))
        << offset;
  }
}

class TruncatedImage : public ImageChain, public testing::WithParamInterface<const char*> {};

TEST_P(TruncatedImage, GivesNoOtherContents) {
  const std::string contents = expand_clusters("a0bc") + std::string(kSectorBytes, 'd');
  std::ofstream(directory_ / "raw") << contents;
  run_shell(fmt::format("qemu-img convert -O qcow2 {} raw image", GetParam()));
  const Path path = directory_ / "image";
  ASSERT_EQ(read_image(path), contents);
  for (int64_t size = file_size(path) - 1; size >= 0; size -= 2000) {
    resize_file(path, size);
    EXPECT_THAT(read_image(path, ChainUse::kTrustedImport),
                testing::AnyOf(StartsWith("refused"), contents))
        << size;
  }
}

INSTANTIATE_TEST_SUITE_P(Options, TruncatedImage,
                         testing::Values("-o cluster_size=4k", "-o cluster_size=4k,compat=0.10",
                                         "-c -o cluster_size=4k",
                                         "-o cluster_size=16k,extended_l2=on"));

TEST_F(ImageChain, CorruptImageIsRefused) {
  run_shell(
      "qemu-img create -f qcow2 -o cluster_size=4k image 16k && qemu-io -c 'write 0 8k' image");
  const Path path = directory_ / "image";
  const std::string original = read_file(path);
  const InputFile file(path);
  const uint32_t l2_offset =
      file.read_value<big_uint64_t>(read_qcow2_metadata(file).header.l1_table_offset);
  std::string damaged = original;
  damaged.replace(l2_offset, 8, original, l2_offset + 8, 8);
  std::ofstream(path) << damaged;
  EXPECT_THAT(read_image(path), HasSubstr("'qemu-img check': ERROR"));
  damaged = original;
  damaged[offsetof(Qcow2Header, incompatible_features) + 7] = Qcow2Metadata::kCorruptFeature;
  std::ofstream(path) << damaged;
  EXPECT_THAT(read_image(path), HasSubstr("marked it as corrupt"));
}

TEST_F(ImageChain, ImageReadsAnotherFileOnlyIfItIsTrusted) {
  const std::string secret = expand_clusters("kkkk");
  std::ofstream(directory_ / "key") << secret;
  run_shell(
      "qemu-img create -f qcow2 -F raw -b key overlay && "
      "qemu-img create -f qcow2 -o data_file=$PWD/unused,data_file_raw=on external 16k && "
      "qemu-img amend -o data_file=$PWD/key external && "
      "cp overlay labelled && qemu-img bitmap --add labelled flowdisk-1:2:1:db@2 && "
      "cp labelled protocol && qemu-img rebase -u -F raw -b file:$PWD/key protocol");
  for (const char* name : {"overlay", "external", "labelled", "protocol"}) {
    EXPECT_THAT(read_image(directory_ / name), HasSubstr("--trust-chain")) << name;
    EXPECT_EQ(read_image(directory_ / name, ChainUse::kTrustedImport), secret) << name;
  }
}

TEST_F(ImageChain, RefusalOfOtherInputNamesTheCause) {
  run_shell(
      "mkfifo fifo && qemu-img create -f vmdk vmdk 1M && truncate -s 1M raw && "
      "qemu-img create -f qcow2 -u -F qcow2 -b ./cycle cycle 1M && "
      "qemu-img create -f qcow2 -u -F vmdk -b absent orphan 1M && "
      "qemu-img create -f qcow2 --object secret,id=key,data=x "
      "-o encrypt.format=aes,encrypt.key-secret=key encrypted 1M");
  for (const auto& [name, text] : {std::pair{"fifo", "expected a regular file"},
                                   {"vmdk", "qemu-img convert -f vmdk"},
                                   {"raw", "--format raw"},
                                   {"cycle", "its own backing files"},
                                   {"orphan", "absent': No such file"},
                                   {"encrypted", "is encrypted"}}) {
    EXPECT_THAT(read_image(directory_ / name, ChainUse::kTrustedImport), HasSubstr(text));
  }
  EXPECT_THAT(read_image(directory_ / "vmdk", ChainUse::kImport, "raw"),
              HasSubstr("starts like a vmdk file"));
}

TEST_F(ImageChain, ExportThatRunsOutOfSpaceAtAnyClusterLeavesNoFile) {
  const Path sun = export_cluster("sun", 1, 0, 's');
  std::signal(SIGXFSZ, SIG_IGN);
  std::string errors;
  for (rlim_t limit = kClusterBytes; !exists(directory_ / "mon"); limit += kClusterBytes) {
    ASSERT_LT(limit, kMiB);
    const rlimit file_limit{limit, RLIM_INFINITY}, no_limit{RLIM_INFINITY, RLIM_INFINITY};
    setrlimit(RLIMIT_FSIZE, &file_limit);
    try {
      export_cluster("mon", 2, 1, 'm', sun);
    } catch (const Failure& failure) {
      errors += failure.what();
    }
    setrlimit(RLIMIT_FSIZE, &no_limit);
  }
  EXPECT_THAT(errors, testing::ContainsRegex("cannot write the label.*File too large"));
  EXPECT_EQ(read_image(directory_ / "mon"), expand_clusters("sm00"));
  EXPECT_TRUE(inspect_image_chain(directory_ / "mon", ChainUse::kImport).front().checksum);
}

TEST_F(ImageChain, SecondExportToOnePathIsRefused) {
  const NewImageFile file(directory_ / "sun");
  Qcow2Writer writer = file.create_image(kImageBytes, kClusterBytes, {});
  const Path sun = export_cluster("sun", 1, 0, 's');
  EXPECT_THAT(([&] { file.publish_file({"2", "", "db@2"}, writer.finish_file()); }),
              match_failure("it exists"));
  EXPECT_EQ(read_image(sun), expand_clusters("s000"));
}

TEST_F(ImageChain, LastAcceptedExportAcrossDirectoriesOpens) {
  Path last_path;
  const auto export_all = [&] {
    for (int id = 0; id < 30; ++id) {
      last_path = export_cluster(fmt::format("{:0200}/db", id), id, 0, 'x', last_path);
    }
  };
  EXPECT_THAT(export_all, match_failure("relative paths"));
  EXPECT_EQ(read_image(last_path), expand_clusters("x000"));
}

TEST_F(ImageChain, SlowLongestChainOpens) {
  Path last_path = export_cluster("0", 0, 1, 'f');
  for (int id = 1; id < 500; ++id) {
    last_path = export_cluster(std::to_string(id), id, 0, 'x', last_path);
  }
  EXPECT_THAT([&] { export_cluster("500", 500, 0, 'x', last_path); },
              match_failure("the limit is 500"));
  EXPECT_EQ(read_image(last_path), expand_clusters("xf00"));
}

}  // namespace
}  // namespace flowdisk::backup
