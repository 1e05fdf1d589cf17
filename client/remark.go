package client

import "google.golang.org/grpc/status"

// remarkedError is a status error with a remark after its message. It keeps the code, and errors.Is still finds the cause.
type remarkedError struct {
	cause  error
	remark string
}

func (e remarkedError) GRPCStatus() *status.Status {
	s := status.Convert(e.cause)
	return status.New(s.Code(), s.Message()+e.remark)
}

func (e remarkedError) Error() string { return e.GRPCStatus().Err().Error() }

func (e remarkedError) Unwrap() error { return e.cause }
