// Presents two functions to RocksDB as a kind of compression, which its C interface cannot do.
// compression.rs is the only caller.

#include <memory>

#include "rocksdb/advanced_compression.h"
#include "rocksdb/options.h"

namespace {

using namespace rocksdb;

// Every table records both of these, so neither may ever change.
constexpr char kName[] = "Tallyport";
constexpr CompressionType kType = kCustomCompression80;

// Fills at most `room` bytes of `output`, and returns how many. Zero means that it has failed.
using Convert = size_t (*)(const char* input, size_t length, char* output, size_t room);

struct BlockCompressor final : Compressor {
  explicit BlockCompressor(Convert compress) : compress(compress) {}

  const char* Name() const override { return kName; }
  CompressionType GetPreferredCompressionType() const override { return kType; }
  std::unique_ptr<Compressor> Clone() const override {
    return std::make_unique<BlockCompressor>(compress);
  }

  Status CompressBlock(Slice block, char* output, size_t* size, CompressionType* type,
                       ManagedWorkingArea*) override {
    *size = compress(block.data(), block.size(), output, *size);
    *type = *size > 0 ? kType : kNoCompression;
    return Status::OK();
  }

  const Convert compress;
};

struct BlockDecompressor final : Decompressor {
  explicit BlockDecompressor(Convert decompress) : decompress(decompress) {}

  const char* Name() const override { return kName; }

  // The compressed bytes begin with that size, which is read as usual and is left there.
  Status ExtractUncompressedSize(Args& args) override {
    const Slice whole = args.compressed_data;
    const Status status = Decompressor::ExtractUncompressedSize(args);
    args.compressed_data = whole;
    return status;
  }

  Status DecompressBlock(const Args& args, char* output) override {
    const Slice& input = args.compressed_data;
    const size_t size = args.uncompressed_size;
    const bool is_whole = args.compression_type == kType && size > 0 &&
                          decompress(input.data(), input.size(), output, size) == size;
    return is_whole ? Status::OK() : Status::Corruption("a block does not decompress");
  }

  const Convert decompress;
};

struct Manager final : CompressionManager {
  Manager(Convert compress, Convert decompress)
      : compress(compress), decompressor(std::make_shared<BlockDecompressor>(decompress)) {}

  const char* Name() const override { return kName; }
  const char* CompatibilityName() const override { return kName; }
  bool SupportsCompressionType(CompressionType type) const override {
    return type == kType || type == kNoCompression;
  }
  std::unique_ptr<Compressor> GetCompressor(const CompressionOptions&,
                                            CompressionType type) override {
    return type == kType ? std::make_unique<BlockCompressor>(compress) : nullptr;
  }
  std::shared_ptr<Decompressor> GetDecompressor() override { return decompressor; }

  const Convert compress;
  const std::shared_ptr<Decompressor> decompressor;
};

}  // namespace

// The C interface's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tallyport_set_compression(Options* options, Convert compress, Convert decompress) {
  options->compression_manager = std::make_shared<Manager>(compress, decompress);
  options->bottommost_compression = kType;
}
