"""Makes what Redis's DUMP returns for a long list, which compresses well."""

import struct


def checksum(data):
    crc = 0
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x95AC9329AC4BC9B5 if crc & 1 else 0)
    return struct.pack("<Q", crc)


def list_of_ones(count):
    """A quicklist of one listpack, under LZF."""
    size, (copies, rest) = 7 + 2 * count, divmod(count - 1, 132)
    packed = struct.pack("<BIH", 7, size, 65535) + b"\1\1" + b"\xe0\xff\1" * copies + b"\1\1\1" * rest + b"\0\xff"
    body = b"\x12\1\2\xc3" + struct.pack(">BIBI", 0x80, len(packed), 0x80, size) + packed + b"\x0a\0"
    return body + checksum(body)
