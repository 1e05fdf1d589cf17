<?xml version="1.0" encoding="UTF-8"?>
<!-- Kamailio's Diameter peers: two gateways, of which it prefers the first. Each name must resolve, and be that gateway's rx-host. -->
<DiameterPeer FQDN="pcscf.example.net" Realm="example.net" Vendor_Id="10415" Product_Name="Kamailio"
    Tc="6" ConnectTimeout="5" TransactionTimeout="5" Workers="1" QueueLength="256" AcceptUnknownPeers="0"
    SessionsHashSize="1024" DefaultAuthSessionTimeout="7200" MaxAuthSessionTimeout="7200">
  <Peer FQDN="gateway-a.example.net" port="3868" Realm="example.net"/>
  <Peer FQDN="gateway-b.example.net" port="3868" Realm="example.net"/>
  <DefaultRoute FQDN="gateway-a.example.net" metric="1"/>
  <DefaultRoute FQDN="gateway-b.example.net" metric="2"/>
  <SupportedVendor vendor="10415"/>
  <Auth id="16777236" vendor="10415"/>
</DiameterPeer>
