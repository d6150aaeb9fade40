// Fills protobuf messages of any type from a fuzz input.
#pragma once

#include <google/protobuf/message.h>

#include <limits>
#include <map>

#include "fuzz/fuzz_input.h"

namespace flowdisk {

class MessageGenerator {
 public:
  using Message = google::protobuf::Message;
  using Field = google::protobuf::FieldDescriptor;

  /// An integer field named in `likely_values` usually gets one of the values listed for it.
  MessageGenerator(FuzzInput& input, std::map<std::string, std::vector<uint64_t>> likely_values)
      : input_(input), likely_values_(std::move(likely_values)) {}

  void fill_message(Message& message) {
    const auto* descriptor = message.GetDescriptor();
    for (int index = 0; index < descriptor->field_count(); ++index) {
      const Field* field = descriptor->field(index);
      if (field->real_containing_oneof() != nullptr || input_.choose_one_in(8)) {
        continue;
      }
      for (uint64_t count = field->is_repeated() ? input_.read_below(4) : 1; count > 0; --count) {
        fill_field(message, field);
      }
    }
    for (int index = 0; index < descriptor->real_oneof_decl_count(); ++index) {
      const auto* oneof = descriptor->oneof_decl(index);
      fill_field(message, oneof->field(input_.read_below(oneof->field_count())));
    }
  }

  /// Changes one field at any depth of `message`.
  void perturb_message(Message& message) {
    const auto* descriptor = message.GetDescriptor();
    const Field* field = descriptor->field(input_.read_below(descriptor->field_count()));
    const auto* reflection = message.GetReflection();
    const int element_count = field->is_repeated() ? reflection->FieldSize(message, field) : 0;
    if (input_.choose_one_in(8)) {
      reflection->ClearField(&message, field);
    } else if (field->message_type() != nullptr && element_count > 0 && !input_.choose_one_in(8)) {
      perturb_message(
          *reflection->MutableRepeatedMessage(&message, field, input_.read_below(element_count)));
    } else {
      fill_field(message, field);
    }
  }

 private:
  uint64_t generate_integer(const Field* field) {
    const auto likely = likely_values_.find(field->name());
    return likely == likely_values_.end() || input_.choose_one_in(6)
               ? input_.read_number()
               : likely->second[input_.read_below(likely->second.size())];
  }

  double generate_real() {
    using Limits = std::numeric_limits<double>;
    return input_.choose_value<double>({static_cast<double>(input_.read_number()), 0.5, -1, 1e-300,
                                        Limits::max(), Limits::infinity(), Limits::quiet_NaN()});
  }

  /// Sets `field`, or adds an element if it is repeated.
  void fill_field(Message& message, const Field* field) {
    using Reflection = google::protobuf::Reflection;
    const Reflection* reflection = message.GetReflection();
    const auto store_value = [&](auto set_value, auto add_value, auto value) {
      (reflection->*(field->is_repeated() ? add_value : set_value))(&message, field,
                                                                    std::move(value));
    };
    switch (field->cpp_type()) {
      case Field::CPPTYPE_INT32:
        return store_value(&Reflection::SetInt32, &Reflection::AddInt32, generate_integer(field));
      case Field::CPPTYPE_INT64:
        return store_value(&Reflection::SetInt64, &Reflection::AddInt64, generate_integer(field));
      case Field::CPPTYPE_UINT32:
        return store_value(&Reflection::SetUInt32, &Reflection::AddUInt32, generate_integer(field));
      case Field::CPPTYPE_UINT64:
        return store_value(&Reflection::SetUInt64, &Reflection::AddUInt64, generate_integer(field));
      case Field::CPPTYPE_DOUBLE:
        return store_value(&Reflection::SetDouble, &Reflection::AddDouble, generate_real());
      case Field::CPPTYPE_FLOAT:
        return store_value(&Reflection::SetFloat, &Reflection::AddFloat, generate_real());
      case Field::CPPTYPE_BOOL:
        return store_value(&Reflection::SetBool, &Reflection::AddBool, input_.choose_one_in(2));
      case Field::CPPTYPE_ENUM:
        return store_value(&Reflection::SetEnumValue, &Reflection::AddEnumValue,
                           generate_integer(field));
      case Field::CPPTYPE_STRING:
        return store_value(&Reflection::SetString, &Reflection::AddString,
                           input_.choose_value({"", "host-1", "server-0", "a:1", "\"\n\\<a>/"}));
      case Field::CPPTYPE_MESSAGE:
        return fill_message(field->is_repeated() ? *reflection->AddMessage(&message, field)
                                                 : *reflection->MutableMessage(&message, field));
    }
  }

  FuzzInput& input_;
  const std::map<std::string, std::vector<uint64_t>> likely_values_;
};

}  // namespace flowdisk
