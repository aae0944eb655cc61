// Prints each declaration of a descriptor set that differs from the package @livekit/protocol.
// Usage: node compare_schema.mjs DESCRIPTOR_SET
import fs from "node:fs";
import { FieldDescriptorProto_Label, FileDescriptorSet, proto3 } from "@bufbuild/protobuf";
import * as livekit from "@livekit/protocol";

const PACKAGE = "listcast.livekit.proto";
const differences = [];
let comparedCount = 0;

function compareValues(name, actual, expected) {
  comparedCount += 1;
  if (actual !== expected) differences.push(`${name}: expected ${expected}, found ${actual}`);
}

function compareEnum(name, declaration) {
  const reference = livekit[name] && proto3.getEnumType(livekit[name]);
  for (const value of declaration.value)
    compareValues(`${name}.${value.name}`, value.number, reference?.findName(value.name)?.no);
}

function describeType(field, mapEntries) {
  if (!field.typeName) return String(field.type);
  const entry = mapEntries.find(({ name }) => field.typeName.endsWith(`.${name}`));
  if (entry) return `map ${entry.field.map((part) => describeType(part, [])).join(" ")}`;
  return field.typeName.replace(`.${PACKAGE}`, "livekit");
}

function describeReferenceType(field) {
  if (field.kind === "map") return `map ${field.K} ${describeReferenceType(field.V)}`;
  return field.T.typeName ?? String(field.T);
}

function compareMessage(name, declaration) {
  const mapEntries = declaration.nestedType.filter((nested) => nested.options?.mapEntry);
  for (const field of declaration.field) {
    const type = describeType(field, mapEntries);
    const isList = field.label === FieldDescriptorProto_Label.REPEATED && !type.startsWith("map");
    const reference = livekit[name]?.fields.find(field.number);
    compareValues(`${name}.${field.number}`, `${field.name} ${type} ${isList}`,
      reference && `${reference.name} ${describeReferenceType(reference)} ${reference.repeated}`);
  }
  for (const nested of declaration.enumType) compareEnum(`${name}_${nested.name}`, nested);
  for (const nested of declaration.nestedType)
    if (!mapEntries.includes(nested)) compareMessage(`${name}_${nested.name}`, nested);
}

for (const file of FileDescriptorSet.fromBinary(fs.readFileSync(process.argv[2])).file) {
  if (file.package !== PACKAGE) continue;
  for (const declaration of file.enumType) compareEnum(declaration.name, declaration);
  for (const declaration of file.messageType) compareMessage(declaration.name, declaration);
}
console.log(JSON.stringify({ comparedCount, differences }));
