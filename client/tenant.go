package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// tenant is Options.Tenant.
type tenant string

func (t tenant) dialOptions() []grpc.DialOption {
	if t == "" {
		return nil
	}
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption) error {
			return invoke(ctx, method, t.namedIn(request), reply, conn, o...)
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, o...)
			return tenantStream{stream, t}, err
		}),
	}
}

type tenantStream struct {
	grpc.ClientStream
	tenant tenant
}

func (s tenantStream) SendMsg(request any) error {
	return s.ClientStream.SendMsg(s.tenant.namedIn(request))
}

// namedIn returns a copy of a request, with the tenant wherever that could name one and does not.
func (t tenant) namedIn(request any) any {
	if t == "" {
		return request
	}
	named := proto.Clone(request.(proto.Message))
	t.fill(named.ProtoReflect())
	return named
}

func (t tenant) fill(m protoreflect.Message) {
	if field := m.Descriptor().Fields().ByName("tenant"); field != nil {
		if m.IsValid() && !m.Has(field) {
			m.Set(field, protoreflect.ValueOfString(string(t)))
		}
		return
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				t.fill(value.List().Get(i).Message())
			}
		default:
			t.fill(value.Message())
		}
		return true
	})
}
