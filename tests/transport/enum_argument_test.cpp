// Calls as GCC makes them, with garbage above an 8-bit enum. Only a build by Clang can mind that.
#include <gtest/gtest.h>

#include <string_view>

#ifdef __x86_64__

std::string_view name_state(unsigned value) asm("_ZN8tickwire9to_stringENS_15ConnectionStateE");
std::string_view name_reason(unsigned value) asm("_ZN8tickwire9to_stringENS_16DisconnectReasonE");
std::string_view name_code(unsigned value) asm("_ZN8tickwire9to_stringENS_10StatusCodeE");

TEST(EnumArgumentTest, UpperBitsOfTheRegisterAreIgnored) {
  constexpr unsigned kGarbage = 0x7fffff00;
  EXPECT_EQ(name_state(kGarbage + 1), "connected");
  EXPECT_EQ(name_reason(kGarbage + 1), name_reason(1));
  EXPECT_EQ(name_code(kGarbage + 1), "invalid_argument");
}

#endif
