package bootmark

// ClockName is the same for two processes only if their stopwatches count from the same moment.
func ClockName() (string, error) {
	id, err := bootID()
	if err != nil {
		return "", err
	}
	offsets, err := clockOffsets()
	return id + string(offsets), err
}
