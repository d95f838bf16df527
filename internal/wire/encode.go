package wire

// Encode marshals a generated message, which cannot fail.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}

// EncodeInto is Encode into a buffer of exactly the message's size, which it returns.
func EncodeInto(buffer []byte, message interface{ MarshalToSizedBufferVT([]byte) (int, error) }) []byte {
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err)
	}
	return buffer
}
