module headroom/experiments/schemas

go 1.26.0

require (
	github.com/fxamacker/cbor/v2 v2.10.0
	github.com/planetscale/vtprotobuf v0.6.1-0.20240319094008-0393e58bdf10
	google.golang.org/protobuf v1.36.12
	headroom v0.0.0
)

require github.com/x448/float16 v0.8.4 // indirect

replace headroom => ../..
