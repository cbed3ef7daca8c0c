//! Where an API is. Providers put a password or a key in the URL, so only its scheme, host and port are ever shown.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::header::AUTHORIZATION;
use hyper::http::request::Builder;
use hyper::{Method, Request, Uri};
use percent_encoding::percent_decode_str;

/// Text that is not the address of an API. It is not quoted, for it may hold a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "this is not a validator's address; write it as HOST:PORT, http://HOST:PORT or https://[USER:PASSWORD@]HOST[/PATH], \
     with no query, and percent-encode any punctuation in a password"
)]
pub struct BadUrl(());

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Location {
    /// The scheme, the host and perhaps a port.
    origin: String,
    /// What goes before each route.
    path: String,
    /// The value of the `Authorization` header.
    credentials: Option<String>,
}

impl Location {
    pub(crate) fn is_tls(&self) -> bool {
        self.origin.starts_with("https:")
    }

    pub(crate) fn has_secret(&self) -> bool {
        !self.path.is_empty() || self.credentials.is_some()
    }

    pub(crate) fn request(&self, method: Method, route: &str) -> Builder {
        let request = Request::builder().method(method).uri(format!("{}{}{route}", self.origin, self.path));
        self.credentials.iter().fold(request, |request, it| request.header(AUTHORIZATION, it))
    }

    fn parse(text: &str) -> Option<Self> {
        let uri: Uri =
            if text.contains("://") { text.parse() } else { format!("http://{text}").parse() }.ok()?;
        let scheme = uri.scheme_str().filter(|it| matches!(*it, "http" | "https"))?;
        let authority = uri.authority()?.as_str();
        let (user, place) =
            authority.rsplit_once('@').map_or((None, authority), |(user, it)| (Some(user), it));
        // A password with a bare comma, slash or hash in it would otherwise pass, in part, for a host and a port.
        let is_whole = (place == uri.host()? || uri.port().is_some()) && !uri.path().contains('@');
        (is_whole && !text.contains(['?', '#'])).then(|| Self {
            origin: format!("{scheme}://{place}"),
            path: uri.path().trim_end_matches('/').to_owned(),
            credentials: user.map(basic_credentials),
        })
    }
}

/// As RFC 7617 has them.
fn basic_credentials(user: &str) -> String {
    let pair = percent_decode_str(user).chain((!user.contains(':')).then_some(b':'));
    format!("Basic {}", BASE64_STANDARD.encode(Vec::from_iter(pair)))
}

impl FromStr for Location {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        Self::parse(text.trim()).ok_or(BadUrl(()))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.origin, if self.path.is_empty() { "" } else { "/..." })
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_shown_without_its_user_password_and_path() {
        for (text, shown) in [
            (" 127.0.0.1:8700/ ", "http://127.0.0.1:8700"),
            ("https://shop:secret@node.example", "https://node.example"),
            ("shop:se@cret@[::1]:8700/secret/", "http://[::1]:8700/..."),
            ("https://secret@node.example/v2/secret", "https://node.example/..."),
        ] {
            let location: Location = text.parse().unwrap();
            assert_eq!([format!("{location}"), format!("{location:?}")], [shown; 2]);
        }
    }

    #[test]
    fn the_password_is_sent_as_basic_credentials_and_the_path_goes_before_the_route() {
        let location: Location = "http://Aladdin:open%20sesame@node.example:81/key/".parse().unwrap();
        let request = location.request(Method::GET, "/health").body(()).unwrap();
        assert_eq!(request.uri(), "http://node.example:81/key/health");
        assert_eq!(request.headers()[AUTHORIZATION], "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
    }

    #[test]
    fn a_url_whose_secret_could_pass_for_a_host_is_refused() {
        for text in ["shop:sec", "shop:12/34@host", "shop:12#34@host", "host/?key=secret", "ftp://host", ""] {
            assert_eq!(text.parse::<Location>(), Err(BadUrl(())), "{text}");
        }
    }
}
