package pki

import (
	"crypto/x509"
	"fmt"
)

// LoadAuthorities reads a PEM file of certificate authorities that are not the cluster's.
func LoadAuthorities(path string) ([]*x509.Certificate, error) {
	text, err := readSmall(path)
	if err != nil {
		return nil, err
	}
	all := AllCertificates(text)
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no certificate in PEM", path)
	}
	return all, nil
}
