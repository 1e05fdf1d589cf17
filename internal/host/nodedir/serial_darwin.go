package nodedir

func serialOf(string) (string, error) { return "", nil }
