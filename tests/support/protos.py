"""Protobuf's classes, made without its compiler."""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format


def message_class(file: str, name: str) -> Any:
    """`file` is a FileDescriptorProto as text. The modules of the files that it depends on must have been imported."""
    pool = descriptor_pool.Default()
    pool.AddSerializedFile(text_format.Parse(file, descriptor_pb2.FileDescriptorProto()).SerializeToString())
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(name))


def fields(**types: str) -> str:
    """Numbers them from 1. A type is a scalar's name or starts with a dot, and more of the field's text may follow it."""
    written = []
    for number, (name, kind) in enumerate(types.items(), 1):
        kind, _, more = kind.partition(" ")
        kind = f'type_name: "{kind}"' if kind.startswith(".") else f"type: TYPE_{kind.upper()}"
        label = "" if "label" in more else "label: LABEL_OPTIONAL"
        written.append(f'field {{ name: "{name}" number: {number} {label} {kind} {more} }}')
    return " ".join(written)
