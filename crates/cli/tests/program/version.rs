//! What `--version` says.

use tidewater_ed25519::Backend;

use crate::common::Folder;

#[test]
fn the_version_names_the_fastest_signature_code_that_is_allowed() {
    for (no_avx512, barred) in [("0", None), ("1", Some(Backend::Avx512Ifma))] {
        let output =
            Folder::new().command("--version").env("TIDEWATER_NO_AVX512", no_avx512).output().unwrap();
        let code = Backend::available().find(|&backend| Some(backend) != barred).unwrap().name();
        let expected = format!("tidewater {} (signatures: {code})\n", env!("CARGO_PKG_VERSION"));
        assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
    }
}
