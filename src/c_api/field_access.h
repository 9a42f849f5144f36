// Validated access to a World, for the functions of both the client and the server.
#pragma once

#include "c_api/boundary.h"
#include "tickwire/input.h"

namespace tickwire::c_api {

inline tw_object_id to_c_id(ObjectId id) { return {id.index, id.generation}; }
inline ObjectId from_c_id(tw_object_id id) { return {id.index, id.generation}; }

inline FloatField make_float_field(const FieldInfo& info) { return {info.column, info.precision}; }

Result<TypeId> select_type(const Schema& schema, uint32_t type_index);
// `kind` is kInt for both kinds of numbers.
Result<const FieldInfo*> select_field(const Schema& schema, tw_field field, FieldKind kind);
// The same, and checks that all `ids` are objects of the field's type.
Result<const FieldInfo*> select_field(const World& world, tw_field field, FieldKind kind,
                                      const tw_object_id* ids, size_t count);
Status check_object(const World& world, tw_object_id id);
Status check_objects(const World& world, TypeId type, const tw_object_id* ids, size_t count);
// Returns an error unless `type` has `option`, whose name is `option_name`.
Status check_type_option(const TypeInfo& type, bool TypeOptions::* option,
                         std::string_view option_name);

// Each of these validates all its arguments, and then does what the C function of that name does.
Status list_objects(const World& world, uint32_t type_index, tw_object_id* out_ids, size_t capacity,
                    size_t* out_count);
Status read_numbers(const World& world, tw_field field, const tw_object_id* ids, size_t count,
                    double* out_values);
Status read_references(const World& world, tw_field field, const tw_object_id* ids, size_t count,
                       tw_object_id* out_targets);
Status read_bytes(const World& world, tw_field field, tw_object_id id, void* out_bytes,
                  size_t capacity, size_t* out_size);
Status write_numbers(World& world, tw_field field, const tw_object_id* ids, size_t count,
                     const double* values);
Status write_reference(World& world, tw_field field, tw_object_id id, tw_object_id target);
Status write_bytes(World& world, tw_field field, tw_object_id id, const void* bytes, size_t size);
// With `input`, it is a predicted spawn.
Status spawn_object(World& world, InputContext* input, uint32_t type_index, tw_object_id* out_id);
Status despawn_object(World& world, tw_object_id id);
Status mark_teleported(World& world, tw_object_id id);

}  // namespace tickwire::c_api
