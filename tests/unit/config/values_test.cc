#include "config/values.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;

TEST(ParseSize, AcceptsEverySpellingInPowersOf1024) {
  for (const char* text : {"2G", "2g", "2GiB", "2 GiB", "2GB", "2Gi", "2048M", "2147483648"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 2 * kGiB) << text;
  }
  EXPECT_EQ(*parse_size("1.5T"), 1536 * kGiB);
  EXPECT_EQ(*parse_size("0"), 0U);
}

TEST(ParseSize, RoundsAFractionUpToSectors) { EXPECT_EQ(*parse_size("0.1M"), 205 * kSectorBytes); }

TEST(ParseSize, RejectsAmbiguousAndOutOfRangeValues) {
  for (const char* text : {"", "G", "-1G", "1,5G", "1,024", "1.5", "1e3", "0x10", "2X", "8192P",
                           "18446744073709551616"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  EXPECT_FALSE(parse_size("1K", 2 * kKiB));
}

TEST(ParseBandwidth, AcceptsBytesPerSecondAndRejectsBits) {
  for (const char* text : {"200M", "200m", "200MB", "200MB/s", "200 MiB/s", "200M/s"}) {
    EXPECT_EQ(parse_bandwidth(text).value_or(0), 200 * kMiB) << text;
  }
  for (const char* text : {"200Mb", "200mb", "200Mb/s", "200Mbit", "200Mbit/s", "200Mbps", "/s"}) {
    EXPECT_FALSE(parse_bandwidth(text)) << text;
  }
}

TEST(ParseRate, CountsInPowersOf1000) {
  for (const char* text : {"2000", "2k", "2K", "2.0k", "2 k", "0.002M"}) {
    EXPECT_EQ(parse_rate(text).value_or(0), 2000U) << text;
  }
  for (const char* text :
       {"", "k", "-2", "2,000", "2.000", "2.0005k", "2m", "2Ki", "1e3", "99999999999999999999"}) {
    EXPECT_FALSE(parse_rate(text)) << text;
  }
}

TEST(ExpandPattern, ExpandsRangesAndLists) {
  EXPECT_THAT(*expand_pattern("s{9..10}"), ElementsAre("s9", "s10"));
  EXPECT_THAT(*expand_pattern("s{09..10}"), ElementsAre("s09", "s10"));
  EXPECT_THAT(*expand_pattern("{a, b}-{1..2}"), ElementsAre("a-1", "a-2", "b-1", "b-2"));
  EXPECT_THAT(*expand_pattern("/srv/{name}"), ElementsAre("/srv/{name}"));
}

TEST(ExpandPattern, RejectsMalformedAndOversizedPatterns) {
  for (const char* pattern :
       {"s{1..3", "s{3..1}", "s{1-3}", "s{}", "s{0..999999999}", "{0..999}{0..999}"}) {
    EXPECT_FALSE(expand_pattern(pattern)) << pattern;
  }
  EXPECT_FALSE(expand_pattern(std::string(kMiB, 'a') + "{0..9999}"));
}

TEST(ParseEndpoint, AppliesTheDefaultPort) {
  EXPECT_EQ(parse_endpoint("store1", 7400)->to_string(), "store1:7400");
  EXPECT_EQ(parse_endpoint("[::1]:9", 7400)->to_string(), "[::1]:9");
}

TEST(ParseEndpoint, BindsAnIpAddressExactlyAndAHostNameEverywhere) {
  EXPECT_EQ(parse_endpoint("127.0.0.2", 1)->get_listen_address(), "127.0.0.2:1");
  EXPECT_EQ(parse_endpoint("localhost", 1)->get_listen_address(), "127.0.0.1:1");
  EXPECT_EQ(parse_endpoint("store1", 1)->get_listen_address(), "0.0.0.0:1");
}

TEST(ParseEndpoint, RejectsAddressesThatNoPeerCanUse) {
  for (const char* text :
       {"", "a:0", "a:65536", "https://a", "127.0.0.256", "0.0.0.0", "::1", "a,b"}) {
    EXPECT_FALSE(parse_endpoint(text, 1)) << text;
  }
}

}  // namespace
}  // namespace flowdisk
