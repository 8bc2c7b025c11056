module tallyport

go 1.19

require (
	github.com/google/uuid v1.6.0
	github.com/redis/go-redis/v9 v9.14.1
	github.com/sigurn/crc16 v0.0.0-20211026045750-20ab5afb07e3
)

require (
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/dgryski/go-rendezvous v0.0.0-20200823014737-9f7001d12a5f // indirect
)
