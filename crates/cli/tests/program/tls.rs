//! Paying through a proxy that adds TLS, as the operators' guide advises.

use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ServerConfig, crypto::ring};

use crate::common::{Folder, free_ports};

/// Starts a proxy for the name `localhost`, and returns its port and its certificate.
#[allow(deprecated, reason = "the same provider as the client's")]
async fn proxy(validator: u16) -> (u16, String) {
    let rcgen::CertifiedKey { cert, signing_key } =
        rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let config = ServerConfig::builder_with_provider(ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![cert.der().clone()], signing_key.into()).unwrap();
    let (acceptor, listener) =
        (TlsAcceptor::from(Arc::new(config)), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let handshake = acceptor.accept(client);
            tokio::spawn(async move {
                let mut validator = TcpStream::connect(("127.0.0.1", validator)).await?;
                tokio::io::copy_bidirectional(&mut handshake.await?, &mut validator).await
            });
        }
    });
    (port, cert.pem())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_payment_goes_through_a_trusted_proxy_and_no_other() {
    let (folder, port) = (Folder::new(), free_ports(1));
    let _devnet = folder.devnet(1, port);
    let ((ours, certificate), (another, _)) = (proxy(port).await, proxy(port).await);
    folder.write("trusted.pem", certificate);
    let bob = folder.ok("address bob.key");
    let pay = |host: &str, port: u16| {
        let arguments = format!("transfer --key alice.key --to {bob} --amount 7 --api https://{host}:{port}");
        folder.command(&arguments).env("SSL_CERT_FILE", "trusted.pem").output().unwrap()
    };
    assert!(pay("localhost", ours).status.success());
    for refused in [pay("localhost", another), pay("127.0.0.1", ours)] {
        assert!(String::from_utf8_lossy(&refused.stderr).contains("invalid peer certificate"), "{refused:?}");
    }
    assert_eq!(folder.json(&format!("balance {bob} --api 127.0.0.1:{port}"))["balance"], "1000000107");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_refused_certificate_comes_with_what_became_of_ssl_cert_file() {
    let (folder, silent) = (Folder::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (port, _) = proxy(silent.local_addr().unwrap().port()).await;
    let another = rcgen::generate_simple_self_signed(["elsewhere".to_owned()]).unwrap().cert;
    std::fs::write(folder.path("binary.der"), another.der()).unwrap();
    for (file, words) in [("mistyped.pem", "No such file"), ("binary.der", "gives 0 in PEM")] {
        let mut command = folder.command(&format!("status --api https://localhost:{port}"));
        let output = command.env("SSL_CERT_FILE", file).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("SSL_CERT_FILE replaces the system's") && said.contains(words), "{said}");
    }
}
